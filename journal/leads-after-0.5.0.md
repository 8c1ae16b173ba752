# Leads that are still open after 0.5.0

Testers and authors of fixes (all models) left these. None is a confirmed bug. [leads-at-0.5.0.md](leads-at-0.5.0.md) has the earlier ones, with those that nobody tried.

Seen, and not explained:

- Purges took up to 461 s in two fault runs, long after the last fault, at a load of 100. That was before they shared their rewrites.
- A purge beside a slow import stalled once after its fix, at a load of 500.
- `nodes remove` once refused a node as "not yet drained" just after `drain` had returned. By reading, the count rises again while another holder is silent, since the drained node's old copies may then be needed. That was not tried.
- A filtered `coverage` job with k = 5 was still running after 7 minutes on busy cores, once.
- With 1,200 like groups of 20 rows in four scenes, `--threshold auto` gave 936 a number of their own, and 3% of the scenes had no pick. With groups of 8 rows, the job's own threshold was as low as 0.1.
- Purges still crawl beside faults and backups on busy cores: 5 of 35 ended in 256 s, and one took 644 s.
- One recorded run at a load of over 100 had 62 violations. Those that were printed were slow calls and timeouts, with no loss or wrong answer.
- A token that was revoked under 0.5.0 worked once after `restore --with-tokens`, when the catalog was lost 3 s after the upgrade. Two more tries held. `status` may pass before the first roll with the rights is out.

From reading:

- `Dropped.made` keeps the lost etcd's revision after a restore, and is compared with new ones. By a second reading that is harmless: it is compared only for jobs and transfers from before the drop's record, a restore brings back no transfer, and a job of unknown lineage is taken to be the purge's.
- A link that is made after a backup may be lost to a purge that a restore resumes.
- Deletes of absent IDs are never checked against the quota of rows.
- Over plain FTP, two coordinators that first meet the recovery location together can overwrite each other's mark.
- Damage in the recovery location is not noticed before a restore.
- A third copy may go to the writer's own rack if all other racks are a little slow.
- With a spare layout, a backup's segments no longer stand in for a merged one that is lost.
- A drain does not count the files that its node keeps only for a fallback, so it may end before their successors have three copies.
- A transfer from a silent store holds up later imports into its collection.
- A failed export does not wait for its threads. By a second reading that is harmless: each ends with the first answer to the request that it has sent.
- An arbiter that is slow, but answers within 5 s, keeps its term, and so would slow all of its collection's writes.
- Over a slow link the client sends an upload to all three coordinators, which was seen to triple its time. That may take it below the least speed that they accept.

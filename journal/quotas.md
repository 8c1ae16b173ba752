# Bounding what a team keeps

At 05bc88b a `read` token added 200 MB to the catalog in 30 s, with long filters. Going through every route gave the rest of the kind:

| Call | What stayed | For how long |
|---|---|---|
| submit | the filter and up to 64 KB of column names in etcd; 256 MiB of IDs and any result on the nodes | a week |
| submit that timed out or lost a race | its lists, with no job to expire with | two hours |
| cancel, racing the end of the job | a result that nothing named | a week |
| any fresh snapshot, even from `describe` | the whole schema again; old versions of *another* team's rows | a week |
| create, drop | two records with the schema; a tombstone | for ever |
| snapshot create, delete | a used-up name | until the drop |
| an import's empty parts | a receipt each, up to 2^40 | until it ends |
| an empty write | a receipt, and a lease | an hour |
| insert | the rows | for ever |

## The rule

| Option | Why not |
|---|---|
| A fixed amount for each team | A week of ordinary jobs needs 0.4 GB, and 40 teams' worth of that is nearly twice etcd's 8 GiB. On the nodes no number suits both a laptop and 800 machines |
| Room divided by the number of teams | One team may well run most of the jobs or hold most of the rows, and making a token would shrink everyone's share |
| **A multiple of what is still free** | chosen |

This is the rule that network switches use for shared buffers. With a multiple a, n greedy teams leave 1 / (1 + a n) of the room, so a small team
always fits. Its price is that a quota moves: a team at 0.4 GB of the catalog is refused once three others hold about 1 GiB each.
A team that was over the bound before the upgrade counts against the others as only 1 GiB, or it would have shut them all out.

## The count

A counter for each team, changed in each transaction, would be exact. But all of a team's inserts would then compare one key, data from 0.1.0 would need a
migration, and a coordinator of that release would make it drift. So the steward counts what is there, from the copies of the tables that expiry needs
anyway, and coordinators add what they have let in since. Receipts are the exception: an hour of inserts is millions of keys, so each coordinator writes one tally
for every five minutes of tickets.

Charging all of a collection's bytes to its owner was the first plan. It lets a reader lock the owner out: a job after each overwrite keeps one more copy of the
collection. Segments do not say which snapshot needs which version, so the dead versions are shared out by number of snapshots, and no team pays for more than its
snapshots' rows.

## Large values

A request of over 768 bytes is a file, and the record has `$(60,018 characters)` in its place. That is no filter, so a coordinator of 0.1.0 that adopts the job
refuses it. A job's files are named in the transaction that starts or ends the job, so none exists without it.

A snapshot with a wide schema holds its digest. With an empty schema in its place, 0.1.0 would have exported the rows without their attributes, so these
records alone are of format 2, which it refuses by name. Writing every record in format 2 would have stopped old coordinators for the whole upgrade.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Shares and priorities

```sh
medoid team set vision --share 2 --disk 10T    # Python: client.set_team("vision", share=2, disk=10 << 40)
medoid team list
```

`--disk` limits a team's `rows` and `jobs` together, with every copy, and `--disk none` lifts that. It cannot raise the quotas above, and it deletes nothing.

On each machine the smallest job goes first, whatever its team. Teams whose jobs are about as large get the cores in proportion to their shares, which are 1 by default.
A team that runs many jobs at once only delays its own, and one that has 100 unfinished jobs gets 429 for the next.

A job with `--priority high` goes before its team's other jobs, and gains nothing over other teams. One with `--priority low` goes after its team's other jobs, and counts as eight times as large beside other teams' jobs.
A job that waits for admission behind its team's jobs of a higher priority waits for as long as those keep coming.

### Who pays

- A collection's owner pays for its rows, imports, writes and named snapshots, whoever made the call.
- An automatic or deleted snapshot counts against a team whose results name it, or else against the one that took it.
  So do the old versions of rows that it keeps, under `jobs`. No reader can use up the owner's quota.
  Any token of a team that took an automatic snapshot can let go of it with `medoid snapshot delete`. It stays for other teams that took it.
- While a kept job prevents the deletion of a named snapshot, that job's team pays for the snapshot and its old rows.
- A write counts by the size of the rows that it becomes, however small its request or its files are.
- A write counts for the request window, and a dropped collection's record for 30 days.

### Limits

- One coordinator counts every 2 s, or less often in a large catalog, and the coordinators tell each other what they have let in since.
  They do so each second, and before the untold part would pass 1/64 of a quota in all. That much is kept back, so refusals begin at 63/64.
- Only the count brings a 413. A call waits up to 30 s for the next count, and then gets 429, if it would fit but for what was let in since, or if something has been deleted since.
- A write needs two machines, so the free room of one counts for no more than that of all the others together.
- On the nodes, freed room is free half a minute later, or when no backup needs it.
- A collection's own two records hold its schema, which may be wide. No other record in etcd holds more than about 2 KiB
  of a team's text: long requests are files, and a wide schema is stored once for all its snapshots.
  Only the answers to its requests are kept whole, for the request window.

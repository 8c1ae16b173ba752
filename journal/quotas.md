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

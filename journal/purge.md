# Purging rows

Before, the manual said to copy the collection and drop the original. That left the rows in results, in backups' files and in frames, whose centres
can be single rows. Listing every place that a row's bytes reach gave the design: batches, segments, replaced files in their half minute of grace, stray copies
of failed writes, frames, results, and the files that backups hold.

The first design (8bbf326) passed 532 purges under random faults, and was wrong in six ways that reading found. Two leaked: it inferred instead of looking. Two destroyed
more than they had to, by choice. The list of places also lacked three: the purge's own list of IDs, refusals that quote an ID, and the logs that repeat those.

## Which versions

The purge may be carried on minutes later, by another steward, after the same IDs were written again. So it needs a bound.

| Bound | |
|---|---|
| Some epoch after the delete; spare the version that is live there | Wrong. If the ID is written again, compaction may prune the tombstone and keep the old version for a snapshot. The old version then looks live at that epoch, and is spared |
| The head after a seal, before the delete | 8bbf326, and wrong. A write that is sealed between that seal and the commit is deleted, and not erased |
| The same, with a compare on the head and on the waiting batches | Right, but under steady inserts it would never commit |
| **The delete starts an epoch, and the sealer writes the bound down first** | Chosen. It costs a purge one more seal |

The exact bound also made the rule local: a version goes if its epoch is at most the bound, and a tombstone if it is from the next. Before, a tombstone's fate depended on the
partition's other segments, so files that a split had left shared could not be rewritten, and the purge waited for compaction. A backup's layout is never compacted, so it needed that rule anyway.

## One look, and no inference

8bbf326 took a backup with clean segments to have clean results. Erasing results before segments looked like the cure, and is not: once the snapshots are retired, compaction may
prune the rows by itself. So there is now one procedure, `Look`, which searches every layout and every result that could hold the rows, and changes nothing. A step does what it found, the
purge moves on when it finds nothing, and a dry run prints it. The only order left is that a snapshot is retired before its rows go.

The count of IDs that matched is that of the first look. Compaction leaves a collection alone until then: it prunes deleted rows within seconds, and the count would depend on who came first.

Rewritten segments enter a partition oldest first, since removing a tombstone before the version under it would bring the row back. A property test checks every snapshot after every such
step. Merging the whole partition at once is simpler, but loses its compare-and-swap to each seal that folds the newest segment.

## Results

8bbf326 erased every result whose snapshot was gone, as a result also tells of rows that it did not pick. But a kept result is one that somebody cites. Its examples name up to 216 rows, so
"erase it if it names the ID anywhere" would still take up to a fifth of the kept results on 1,000 rows. Now only the picks decide, and the map, the examples and the groups are emptied: a group's value
can be one row's attribute. Results that are not kept still go unread, since there may be 168,000 of them.

## Backups

| Option | |
|---|---|
| Wait until they rotate out | The rows stay for two more days, or for ever if the schedule has stopped |
| Stop keeping that collection's files, for the backups that have the rows | 8bbf326. One purged row, by any owner's token, cost 999 of 999 others their backup |
| Keep the old files, and purge again after a restore | The rows stay on the disks, and so must their IDs |
| Restore that collection as the purge left it | Deleting every row and then purging one would still destroy the backup |
| Put the backup's records into its hold, and purge those like a catalog | The tidiest, but it could not help a backup that exists already |
| **Rewrite the files that the hold names, and leave a *mend* on the nodes** | Chosen |

I had rejected mending because a backup is a file off the cluster, with the old segments' digests. But a restore already finds files by asking the nodes for names, so it can find one more: a mend's name
is made from the backup's ID and the collection's. The mend says which file stands for which, and by how much each epoch's count fell. From that the restore knows which snapshots to retire, and the new digest, without reading a row.
A mend is committed in etcd, which a restore no longer has. So each is right by itself, partition by partition, and the restore takes the latest whose files are all there.

A hold has names and no digests, and 8bbf326 read those files unchecked, in the purge and in repair. Digests in new holds would have left two ways of reading. Instead the holders vote on the
layout's digest, and the layout has the segments'. A tie is a wait.

A backup that is being made during a purge may name the old files. Making it start again would let one team's purges starve every team's backups. Instead the purge records the revision at which the
catalog was clean, and searches each backup that began before that, whenever its hold appears. One that cannot be searched is waited for, and never given up.

A segment does not say whose it is, and two collections may well share IDs. So for the holds of 0.1.0 the purge waits for an admin. What happens after a restore is in [reading-purges.md](reading-purges.md).

## Nodes that a restore does not hear

The roll has since moved to the [recovery location](recovery-location.md). What follows holds only for a cluster with none, and new nodes are no longer held back.

A new catalog knew only the nodes that had joined it. So a purge said `done` while an absent node held the rows. And a restore followed the latest roll that it could find:
with one node away during a purge and the other two away, empty or damaged at the restore, the rows came back without a word. Both have one cause: nothing said whose answers were missing.

| To know the nodes | |
|---|---|
| The backup names them | It lacks those that joined later. Kept only for a restore that finds no roll. For a backup by 0.2.0, its files' holders stand in |
| Refuse a restore until every node is back | One dead machine is the usual case, and would teach operators to pass `--skip-lost` |
| Write the roll before a join commits | A cluster with two dead machines could not take the new ones that it needs to write anything |
| **The roll names them, and a new node gets only the roll until it is named** | Chosen. Each coordinator looks twice a second |

The restore enters the absent ones as members that are down, so the purge needed no change. They get no address, since it may be another node's by now.

| To know that the roll is the last | |
|---|---|
| Write it to every node | A node that was away still has an old one, and it may be all that is left |
| Count the nodes that answer | A replaced machine answers under its old name, with an empty disk |
| **Each disk has an ID, and the restore refuses if those of two machines are missing** | Chosen. A roll is on two machines before it counts, so with one missing a later one would have been seen |

The ID also tells a disk that is back under another name, which was the objection to restoring the members. A roll or a mend with only damaged copies is refused in the same way;
it used to vanish from the second attempt, once its nodes had noticed. The price: a catalog that was lost along with two machines' node disks now needs `--skip-lost`.

The argument has two gaps, neither tested. A disk that was put back to an older copy keeps its ID. And a roll that first names new nodes goes to them if fewer than three other machines
take it, so then its two copies may include only one that the earlier roll knows.

## Knowing that it is done

Garbage collection already deletes unlisted files, also on a node that comes back. The purge only watches: once the floor has passed the last rewrite, it notes
each node's unlisted files, and waits until they are gone. Skipping the 30 s of grace would be quicker, but running jobs on other snapshots, and a backup in
progress, rely on it. Its own list of IDs goes last, since a late backup must be searched with it, and with no grace, since nothing else reads it.

One run each, on 4 nodes of a busy AMD EPYC machine, of 1,000 IDs in rows of 64 float32. A file that the catalog and its backups share is written once, so two backups cost no more disk.

| Rows | Backups | Dry run | Purge |
|---|---|---|---|
| 10,000 | 0 | 0.11 s | 36 s |
| 1,000,000 | 0 | 0.13 s | 43 s |
| 1,000,000 | 2 | 0.19 s | 43 s |

The tests run the steward in their own process, a round at a time, while the cluster's clock stands still. So they choose the order, and need not wait out the grace.

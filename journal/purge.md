# Purging rows

Before, the manual said to copy the collection and drop the original. That left the rows in results, in backups' files and in frames, whose centres
can be single rows. Listing every place that a row's bytes reach gave the design: batches, segments, replaced files in their half minute of grace, stray copies
of failed writes, frames, results' columns and maps, and the files that backups hold. etcd has none.

## Which versions

The purge may be carried on minutes later, by another steward, after the same IDs were written again. So it needs a bound.

| Bound | |
|---|---|
| The delete's own epoch | Nothing records which epoch took a batch |
| Some epoch after the delete; spare the version that is live there | The first plan, and wrong. If the ID is written again, compaction may prune the tombstone and keep the old version for a snapshot. The old version then looks live at that epoch, and is spared |
| **The head after a seal, before the delete** | Chosen. It holds every acknowledged write, and goes into the record that commits with the delete |

## In what order

Snapshots are retired first, so none is ever read with rows missing. Then each partition's oldest affected segment is rewritten, one at a time, since
removing a tombstone before the version under it would bring the row back. A property test checks every snapshot after every such step. Merging the whole
partition at once is simpler, but loses its compare-and-swap to each seal that folds the newest segment, and under steady inserts there is always one.

Results go if their snapshot is gone. Sparing those that did not pick a purged row was considered: but a result also has a map of sampled rows, and
whatever is added to it later, and nothing names those rows. The same rule covers results from 0.1.0 whose snapshots had already expired.

## Backups

| Option | |
|---|---|
| Wait until they rotate out | The rows stay for two more days, or for ever if the schedule has stopped |
| Release every backup | Any team's `write` token could destroy the only backup of all the others |
| Mend the backup | It is a file off the cluster, with the digests of the old segments |
| **Stop keeping that collection's files, for the backups that have the rows** | Chosen |

A hold was a flat list of names. It now has a mark before each collection's files, which 0.1.0 reads as one more name. A segment does not say whose it is,
and two collections may well share IDs, so for a list without marks the purge waits for an admin.

## Knowing that it is done

Garbage collection already deletes unlisted files, also on a node that comes back. The purge only watches: once the floor has passed the last rewrite, it notes
each node's unlisted files, and waits until they are gone. Skipping the 30 s of grace would be quicker, but running jobs on other snapshots, and a backup in
progress, rely on it.

On 4 nodes of one busy AMD EPYC machine, one purge of 1,000 IDs took 39 s in 10,000 x 64 float32, and 60 s in 1,000,000.

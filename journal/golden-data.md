# Keeping stored data and subsets from changing

Two promises reach past this release: stored data opens whole, and one algorithm version gives one subset. Every other
test writes and reads with the same code, so none of them would notice a change that breaks either promise.

## What to store

| Option | For | Against |
|---|---|---|
| etcd's own data folders | the real thing | 64 MB of log for each member, with the members' ports and etcd's version in it |
| the product's backup | a few KB, and a path that users take | it leaves out jobs, receipts and unsealed batches, and restoring rewrites records |
| raw keys and values | 19 KB of text, with each value's digest; any etcd can load it | revisions are lost |

The folder has the last two, and the nodes' files as one archive of 127 KB. Records of processes are left out: they name
ports, and each process writes its own again. So are records under a lease. No test reads an old copy of either kind.

**Revisions are part of the format.** A batch is unsealed if its revision is past its head's `sealed_through`. In a new
etcd the stored batches could come at lower revisions and count as sealed. So the loader first moves etcd's revision past
the old one, then writes the keys in the order of their creation. For the same reason a key-by-key copy is no backup.

The expected rows come from a list of writes in `tests/golden/history.py`, not from what the cluster returned, so a bug at
the time of recording cannot become the reference. Digests and job results can only be recorded.

## Time

Snapshots, receipts and files expire by the cluster's clock, which stands still while the folder lies in the repository.
Up to 0.3.0, jobs expired by the time of day. So one test keeps jobs for 300 years and reads their results. Another cuts every
retention time to seconds, waits until garbage collection has deleted old segments, and then reads every row.

## Format 4

`format-4-sparse/` has segments in file format 2 and the records that 0.4.0 added. All were written by ordinary use but the `purge-again/` mark, which takes a
purge that a restore has missed, and is put through its table.

No record needs version 4, so 0.3.0 starts on this data, and its `status` says Healthy. It refuses each file of format 2 by name, with exit 1. After its garbage collection has run,
every row and the backup are whole in 0.4.0 (`tests/release/check_going_back.py`). Raising the clock's record to version 4 would stop 0.3.0 at once. That was not
done: its coordinator takes the steward's seat before it reads any record, so one stray old process could halt the upkeep of an upgraded cluster.

## Format 5

`format-5-tablets/` is one folder of about 280 KB for all that the format adds. A folder for each part would have been easier to read, but each costs two or three clusters in every run of CI.

- **Ten nodes,** since a tail needs more than eight tablets. The collection is written on four, and the six that join cut its tablets, so no limit is patched. The steward is stepped,
  and never compacts, so the cut tablets still share their files.
- **The recovery location** is a second archive. One test deletes the rolls and mends from the nodes and restores the automatic backup, so only the location can tell of the purges.
- **A ranged batch** needs 256 KB. Its rows have one long note, which the archive compresses to nothing.
- **Both kinds of `Purge.scope`** come from an entry that was corrected after the backups. It must stay in the opened catalog, and be gone after a restore.
- **Finished transfers and purges are under a lease** of a day or more, so they are saved without it.
- **A known file** is known by its path, which no test can have again. The test gives the real file its recorded path and time, so a change to how a mark is computed fails it.

It was first recorded with changes that were never released, and has been recorded again by release 0.5.0 itself.

It lacks a `prints` file, which takes an unsealed write of over 32,768 IDs and would more than double the folder, and the records of an export or import that is under way.

## Subsets

NumPy does not promise that a seed gives the same numbers in every version, so the inputs come from SplitMix64 in integer
arithmetic. Each case also records its input's digest, which tells a change of the data from a change of the algorithm.
The largest input has 300,000 points: a change that only affects larger jobs will not show here.

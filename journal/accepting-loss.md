# Accepting a loss

## The problem

On twelve machines with 24 partitions, the three holders of one segment were killed and removed. An insert of 5,000 rows was then
acknowledged, and no snapshot could be made in 120 s, or ever: a seal needs the keys of every older segment, and nothing could give one up.
`status` said only how many files had no copy within reach. One lost batch did the same, since batches are sealed in order.
With the change the same scene ends in a snapshot of exactly the 5,000 rows, 12 s after the cluster was started.

Taking the file out of the list is easy. The hard part is that a segment or batch also *hides* things. Without it, a deleted row is back and a
replaced row has its old vector, and nothing looks wrong.

No option below was built twice; the numbers for those that were not chosen are worked out, not measured.

This is the design of 0.5.0. Release 0.6.0 revised it for [segments](bugs/lost-segment-takes-sound-rows.md), [large writes](bugs/lost-large-write-serves-replaced-rows.md),
[silent nodes](bugs/silent-node-refuses-accept-loss.md), [layouts](bugs/lost-layout-after-restore-drops-all.md) and [receipts](bugs/lost-write-acknowledged-after-restore.md).

## When a file counts as lost

| Option | Why not, or why |
|---|---|
| Its listed holders are all removed | Misses emptied disks and rot. Also wrong the other way: a node that was silent for 60 s is struck off as a holder and still has the file |
| No node shows it, and no listed holder is silent | Chosen for `status` and for refusing writes. It is undone by itself if a copy turns up |
| The same, and no node at all is silent | Chosen for giving the file up, which cannot be undone. The price is that an unrelated dead node must be removed first |

A refusal of writes is one record, `blocked/<uid>/`, which each commit compares, so it costs no trip to etcd. It is written under a compare of the head and
the batch that were surveyed. A batch's copies are deleted the moment it is sealed, so a survey under load does see listed files with no copy.

## A lost segment above older ones

| Option | Rows that go | |
|---|---|---|
| Keep the older rows | only the segment's | Serves deleted rows. No |
| Drop the whole partition | all of it | Also takes newer rows, which are certainly right |
| Drop the older segments | the older rows | Also ends every older snapshot, though those are whole |
| Tombstones for the older rows that nothing newer has touched | the older rows | Chosen. Older snapshots stay, and the dropped rows can be read from them |
| Keep each segment's killed IDs in the layout | only the outdated ones | Every seal writes the layout again, so it must stay small |

One proof keeps the older rows in the commonest case. The layout knows the partition's true count R and the lost segments' versions L, and the
survivors give R'. Each ID adds at most 1 to R - R', and only by a lost version. An ID whose surviving row is outdated has a lost version and adds 0 or -1.
So R - R' = L proves that no survivor is outdated. For a file that partitions share, the sums run over all that list it.
In the tests an append of about 20 rows above 3,000 loses only itself, while a delete of 1,000 costs all that are older.
The first idea was the head's count of rows that ever died. One delete anywhere in the collection spoils it, and 0.3.0 set it back.

While a purge is unfinished the older segments go after all. Its tombstone may be in the lost file, and a new one, in a later epoch than the purge reaches, would keep the ID.
A purge whose delete had failed to seal was also bound to the epoch that the acceptance now takes, so it is unbound in the same transaction.

The head has one checksum for the whole collection, so every partition's keys are read again, on its own nodes. Repair changes the layout every few seconds after a loss,
so the result is applied to whatever layout of the same epoch is current. A compare of the surveyed head would never hold in a large collection.

## A lost batch

Its IDs are spread over all partitions, so dropping what is in doubt means dropping the collection.

| Option | Cost for each write | After a loss |
|---|---|---|
| Say that older rows may be back | none | Deleted rows are served, and nobody can tell which |
| A second file with the IDs, on other machines | three more syncs | Exact |
| The IDs in etcd | large, and a purge cannot reach etcd's log | Exact |
| A Bloom filter in etcd, 32 bits an ID, 8 probes | 4 bytes an ID | Takes 6 in a million other rows, and every partition must be searched |
| The top 32 bits of each hash in etcd | 4 bytes an ID | Takes n in 4 billion other rows, and names the partitions. Chosen |

The fingerprints have a record of their own, since every coordinator reads the batches twice a second. They are left out above 32,768 inserted or 100,000 deleted IDs,
and for large writes while 64 MiB wait, so that a bulk load or a stalled seal cannot fill etcd. Such a write is named instead. Imports need none: the part is sent again.
A purge's delete has none, for it must leave no sign. The fingerprint of an earlier insert can stay in etcd's log, where it confirms a guessed ID; a receipt's digest already did so for a guessed request.
The cost of the extra record to an insert's latency was not measured.

All earlier batches are sealed first, and a delete of the matching rows then takes the lost batch's key. So it keeps its place in the order of commits, and a later write of the same ID wins.

Two things would have lost rows silently. An importer that waits in `finish` would have finished without its part, so the import lists its lost parts, and cannot finish until they are back.
At first the mark ended when the import was begun again. The first importer could then finish before the second had sent the part.
And a write that is sent again under its old request ID would have been acknowledged from its receipt, so a receipt older than a loss now gives a refusal.
A restore brings receipts back without that mark, for one request window.

After a lost segment an import starts over under a new number. Sending its parts again looked enough, but a part is outranked by its own older version, even under a tombstone.

## A lost layout

The segments' names tell their collection, but the disks also have replaced files and those of failed seals. Each partition takes the newest file, then each time the
one that reaches furthest back, and the result counts only if it has the head's rows and checksum.
That first guess [failed beside a backup](bugs/lost-layout-beside-backup.md), so a partition now tries others until it has the manifest's count. Each snapshot is checked against its own digest.
If a segment was lost too, nothing could be proven at first, and all sealed rows went. The layout now has a checksum for each partition, and the head 32 bits of each,
or of each of 1,024 runs of them. So only the partitions whose checksum is wrong go, by tombstones, and a snapshot from before the lost segment stays.
The first plan put the checksums in the manifest. But whatever takes five copies of the layout may take the manifest too, and the head is in etcd.
A count alone would not do: without a segment that only replaced rows, the counts are right and the vectors old. The head grows by at most 5.5 kB.
A collection from 0.4.0 gets its checksums from the migration, or from its next seal if that comes first. Until then it has only the one proof.
The case is rare, since a layout has five copies and the steward writes it again from memory as soon as none is within reach.

## Old snapshots

A mark on the snapshot was the first plan. Retiring it, as a purge does, is better: a later purge cannot tell whether a damaged snapshot held a row,
and it already erases the results and frames of any snapshot that is gone.

## Not settled

With three test clusters on three cores of a machine at a load of 250, two calls of `status` ran into the 8 s limit of their check. In 120 calls
on one cluster, before and after accepting a loss, the median was 0.38 s and the worst 1.2 s. The cause was not found.

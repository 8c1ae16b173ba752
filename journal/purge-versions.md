# A purge erases an annotation's versions, at its place among the writes

## The problem

Release 0.7.0 searched an annotation for entries that named a purged row, and then purged those entries by their own IDs.
That second purge took whatever the IDs had at that later moment: corrections, an open import's entries, an update's new
verdicts, older versions that never named the row, and a user's tombstones. Six scripts showed it, and none needed a fault.

## The options

| Option | What it fixes | Why it was or was not chosen |
|---|---|---|
| Compare the searched epoch in the delete's transaction | 1 of the 6 scripts | A busy annotation would starve the purge, and the other versions still go. |
| The steward turns naming versions into tombstones | 5 of 6, in a prototype | It runs at some time after the purge, so it cannot tell a later entry from an earlier one. A restore would have deleted its values as IDs. |
| The same, and later commits wait for the erasing | 6 of 6, by reading | A job or an import would wait as long as the purge does, and a user's insert would still be lost. |
| The same, and the purge takes a turn in each annotation | not built | One transaction cannot reach every annotation, and a turn counts as a write of every ID. |
| **The annotation's sealer withdraws the entries, in order** | 6 of 6, and later inserts | Chosen. Nothing waits for the steward, and epochs say what came before. |

I began with the waiting commit, and dropped it on finding no way to extend it to inserts. They are acknowledged before
anything looks at them, and a commit copies winning versions into later epochs, so no range of epochs could spare them.

## The design

- A purge's record has a revision, and so has each batch. The sealer seals the earlier batches, and then makes a
  *withdrawal*: a patch with a tombstone for each live entry that names a purged ID. Each keeps its entry's turn. The head
  notes the epoch before it, by purge and column. Snapshots and commits seal first, so they see it too.
- The steward then erases up to that epoch, in the annotation and its backups. Versions of a purged ID go. Versions with
  a purged value become tombstones where they stand. Only snapshots that saw one are retired.
- So no earlier entry may arrive after the withdrawal. An earlier import or job erases its own stage before it commits,
  and the commit requires that the head has no new withdrawal. A job is later only if it read its rows after the delete.
- A purge of entries is complete in itself. If it is not bounded, as after a restore of an earlier backup, the sealer
  withdraws its entries again. It unbounds itself if it finds one live, as after an accepted loss.
- Revisions start again after a restore, so a backup notes which unfinished purges each import followed. Its
  label notes the withdrawals too. At first it did not, and a restore of an earlier backup, or a drop of the annotation,
  then cost a later backup its later entries.

Two tests changed. One let a user's insert after the purge stand in for a job, and expected it to be erased. It now finishes
an earlier import at that moment. The other expected an earlier job's entry to be readable until the steward came.

It removed the sorting of entries into several purges, the scopes by backup, the rounds of a million entries, and the bars
of innocent IDs.

## The cost

- Each purge scans the linked columns of each annotation twice, and once more if it finds anything. Purges of one
  collection that wait together share the first scan.
- The annotation's next snapshot waits for that scan, and fails while a file of the annotation or the purge's list has no
  copy in reach. Writes are acknowledged as before.
- A purge gives each annotation that it reaches one more epoch, even if no entry goes.
- Heads and purges gain fields of format 8. So during an upgrade, a purge that finds its IDs as values stays open until
  that is finished. The rows, and the entries with their IDs, are erased meanwhile.
- A withdrawal has no batch. If it is made in an outage and its two copies are then lost, the fallback does not know its IDs,
  as with an import's commit.
- These costs were not timed.

## The search

`tests/search/entries.py` plays inserts, deletes, imports, snapshots and purges beside faults, backups and restores.
On release 0.7.0, seed 2 shows entries that are gone, and seed 1 a snapshot that still has purged ones. Some 25 new seeds
found nothing here, three of them with splits. It has no jobs and no accepted losses.

## Left

Until an upgrade is finished there are no withdrawals. So a purge then still takes the later entries that name its IDs.

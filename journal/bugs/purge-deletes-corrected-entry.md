# A purge deleted an entry that had stopped naming the row

- **Found by** a model testing annotations.
- **Showed** as a lost write. A team changed an entry's `representative` from 7 to 8, the parent's owner purged 7, and the entry was gone.
- **Cause.** The search gave the IDs of all versions that name the row, live or not, and each of those entries was deleted.
- **Fix.** The search also gives epochs. Entries that were written after they last named the row get a purge with no delete, bounded at that earlier epoch.
  It writes nothing, so it cannot race the annotation's writers. Entries share such a purge wherever one epoch suits them all.
- **Test.** `tests/data/test_purge_annotations.py`.
- **Cost.** One more scan of the annotation's keys, if any entry has the row as a value.
- **Considered.** Deleting and writing the entry back would undo a write or a delete that came in between. Guarding against that lets a busy annotation hold up another team's purge.
- **Left.** Two cases still delete the entry. An earlier backup that is restored during the purge gets an ordinary purge, since its epochs may end below the bound.
  And a backup from before a restore may name the row at a later epoch than the live entry's.

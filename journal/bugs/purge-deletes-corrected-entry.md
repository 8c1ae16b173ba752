# A purge deleted an entry that had stopped naming the row

- **Found by** a model testing annotations.
- **Showed** as a lost write. A team changed an entry's `representative` from 7 to 8, the parent's owner purged 7, and the entry was gone.
- **Cause.** The search gave the IDs of all versions that name the row, live or not, and each of those entries was deleted.
- **Fix.** The search also gives epochs. Entries that were written after they last named the row get a purge with no delete, bounded at that earlier epoch.
  It writes nothing, so it cannot race the annotation's writers. Entries share such a purge wherever one epoch suits them all.
- **Test.** `tests/data/test_purge_annotations.py`.
- **Cost.** One more scan of the annotation's keys, if any entry has the row as a value.
- **Considered.** Deleting and writing the entry back would undo a write or a delete that came in between. Guarding against that lets a busy annotation hold up another team's purge.
- **Two more cases,** both around a restore, had one cause: a single verdict on an entry stood for the catalog and all backups, whose versions of it differ. An earlier backup that was restored during the purge
  got an ordinary purge. And a backup from before a restore could name the row at a later epoch than the live entry's. In the same way, a backup lost an entry that named the row only later.
- **Their fix.** Each layout is judged alone, and a purge of entries has a *scope*: the layouts that agreed. A restore empties the scopes and searches again, so the first purge keeps its list for as long as they keep theirs.
  The price is that layouts which disagree each get their own copy of a rewritten file.

# A purge during an import let an earlier part's rows win

- **Found by** a model testing writes and purges (`purge-forgets-import-order`).
- **Showed** as a purged ID that was live again, and a later insert that was undone, both by versions that the import itself supersedes.
- **Cause.** A late part is outranked only by the `$origin` of stored versions. Compaction keeps those while an import is unfinished, but a purge erased them.
- **Fix.** A purge is refused, with the import's name, if an unfinished import wrote one of its rows in a part above one that has not landed. Other rows are purged as before. An import of files now [needs no refusal](purge-refused-beside-stopped-import.md).
- **Not chosen.** Keeping a trace of those versions would keep the purged IDs. Stopping the import would make its rerun write the purged rows again. Waiting would hang beside a stopped importer.
- **Test.** `tests/data/test_purge_imports.py`.
- **Cost.** Each file's parts have numbers of their own, so the rows of any file but an import's first cannot be purged until it is finished or abandoned. Beside such an import, a purge first seals and searches.
- **Also** `part-lands-during-purge`, by a model testing this fix: a part landed between the check and the purge's commit. That commit now fails if any part has landed since, and the client asks again.
  So that an import cannot starve a purge, each part reads one more record, and waits while a purge of its collection is starting.
- **Also** `running-import-starves-purge`, by a model testing that fix: parts waited only 10 s, so a purge whose check took longer never committed. A part now waits for the purges that it first saw
  until they commit or give up, and a purge's claim is renewed while it is checked. The check fetches four segments' keys at once. An import stands still for the length of the check, or 20 s if that coordinator dies.
  Purges that overlap, with checks of over 10 s each, [can still fail](overlapping-purges-fail-beside-import.md) beside a running import.
- **Also** `purge-erases-later-parts-trace`, by a model testing the fixes: a part that landed after the purge was sealed into its delete's epoch, whose tombstones it erases.
  Sealing the delete before the reply, while parts wait, was tried first. It missed a seal that failed or took over 10 s, and an import that began just after the purge.
  Now the seal itself ends that epoch before the first part, so no timing matters. That costs at most one more epoch for each purge. A seal by a coordinator of 0.3.0 does not do so.
- **Also** `refused-purge-erases-first-million`, same finder: the dry run now makes the check, and the refusal of a later million says how many IDs are being purged already.

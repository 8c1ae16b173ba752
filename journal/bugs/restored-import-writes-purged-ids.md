# An import that a restore brought back wrote purged IDs (closed)

- **Found by** a tester (a model), on a simulated cluster.
- **Showed** after these steps: an import is stopped, a backup is made, one of its IDs is purged, the backup is restored, and the import is run again. It kept its turn from before the purge, and wrote the row.
  So did an annotation's import, in `id`, `representative` and `nearest`. A warning said that this could happen, against the rule that no earlier import writes a purge's IDs.
- **Cause.** A backup's mend got a bar only while its segments were written again. Since imports are staged, a backup has none of their rows, so there was usually nothing to write.
- **Fix.** Bars in backups are a step of their own (`purge/held_imports.py`), for each collection, dropped namesake and annotation in which a backup has an import. The purge stays `erasing` until they are there.
  A hold now lists such a collection even if it has no file. A released backup with such an import counts as purged since, like one with rows.
- **Not chosen.** Abandoning imports at a restore. The next run would count as a new import, and write the same IDs.
- **Left.** A backup may have the turn of an import that has yet to link `nearest`. Its mend gets no bar for that column unless the annotation is linked by the time of the purge. A new run takes a new turn, so only a client that outlives the restore could use that one.
- **Tests.** `TestAfterARestore` in `tests/data/test_purge_annotation_imports.py`.
- **Also found by** seed 25 of the [seeded search](../searching-histories.md). `tests/data/test_purge_restored_imports.py` has its scene.

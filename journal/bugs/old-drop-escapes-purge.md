# A purge overlooked a namesake that release 0.3.0 had dropped

- **Found by** a model testing purges and restores (`old-drop-escapes-purge`).
- **Showed** as "gone from every node" while a backup by 0.3.0 had the row, which its restore brought back.
- **Cause.** A backup's nameless dropped collection was suspected only if `used-names/` had the name. Release 0.3.0 did not write that table, and a restore did not carry it.
- **Fix.** It is always suspected, unless another backup gives its name, or the same backup has the purged collection: no backup has one name twice.
- **Test.** `tests/data/test_purge_reach.py`: `test_a_backup_of_release_3_that_may_have_such_a_collection_is_named`. It had passed because it dropped with the new code. It now empties that table too.
- **Cost.** The purge of a collection that is newer than a backup by 0.3.0 exits 3 while that backup has any dropped collection, whatever it was called.
- **Open.** That name is only in the backup's file, which the cluster does not have. To purge every nameless collection would erase other teams' rows, and to pass them over is this bug.
  `test_a_purge_ends_beside_a_backup_of_release_3_with_another_dropped_collection` is expected to fail.

# Before a restore, a drain let a lost catalog's layouts go

- **Found by** a model testing the operator's tools (`drain-before-restore-loses-backup`).
- **Showed** as "Drained" with nothing moved, and a collection that no restore could bring back once those disks were wiped.
- **Cause.** Of a lost catalog's files, only segments and batches counted as left on a draining node.
- **Fix.** While there is a lost catalog, every file counts whose writer is neither this catalog nor an abandoned one.
- **Test.** `tests/data/test_restore_remains.py`: `test_a_node_with_only_a_lost_catalogs_layouts_is_not_drained`.
- **Cost.** Such a drain waits for the restore, or for `catalog abandon`.

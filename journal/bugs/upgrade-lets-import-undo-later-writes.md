# The rerun of an import that the upgrade had ended undid later writes

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: corrections, deletes and purges were undone, with exit 0.
- **Cause.** The upgrade dropped the import's turn, and the rerun took a new one.
- **Fix.** An import with the same fingerprint, or with any of the same files, is refused until the old one is abandoned by name. See [followed tables](../followed-tables.md).
- **Test.** `test_an_import_that_an_upgrade_has_ended_undoes_nothing_unasked`, and the first test in `tests/data/test_migration.py`. That and `test_stored_succeeded.py` had required the rerun.
- **Cost.** One more command. The record no longer expires, and backups save it.

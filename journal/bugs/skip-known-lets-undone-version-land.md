# An earlier import undid a table's restore that `--skip-known` had seen

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: the later import had nothing to read and exited 0, and the earlier one then deleted rows.
- **Cause.** An import with nothing to read gave its turn back.
- **Fix.** It commits the version as an addition with no rows. That makes an epoch only if the version's number has changed. See [followed tables](../followed-tables.md).
- **Test.** `test_a_slow_import_does_not_undo_a_table_that_was_restored`.
- **Cost.** A run with nothing to read makes a stage and a commit. A client of 0.7.0 still does not.

# After the upgrade, `--skip-known` read all of a Delta table again

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: 0.6.0 had read the table's files as plain ones, and corrections, deletes and purges were undone.
- **Cause.** A piece has another mark than its file, and an addition needed a record of the table.
- **Fix.** A table's first import passes over the pieces that are known as plain files, if all those are unchanged. It takes over the turns of their imports, so a later version deletes their rows. See [followed tables](../followed-tables.md).
- **Test.** `test_a_table_whose_files_were_imported_as_plain_ones_is_not_read_again`.
- **Cost.** None. It needs the table's folder, and not its object.

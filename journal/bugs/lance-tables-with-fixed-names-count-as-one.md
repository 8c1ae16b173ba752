# Two Lance tables with fixed file names counted as one

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: the second month's table deleted every row of the first, without `--replace`.
- **Cause.** The name of a table's first file was taken for its identity.
- **Fix.** The time of the recorded version decides. A name can only raise a doubt. See [followed tables](../followed-tables.md).
- **Test.** `test_a_files_name_does_not_make_two_tables_one`.
- **Cost.** One more manifest is read.

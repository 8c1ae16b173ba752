# `CREATE OR REPLACE` made a followed Delta table another one

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: the rows that the replaced table lacked stayed for good, with exit 0 and one note.
- **Cause.** That statement gives the table a new ID in the same log, and only the IDs were compared.
- **Fix.** If the IDs differ, the ID at the recorded version of today's log decides. See [followed tables](../followed-tables.md).
- **Test.** `test_create_or_replace_makes_no_other_table`.
- **Cost.** One more read of the log, only if the IDs differ.

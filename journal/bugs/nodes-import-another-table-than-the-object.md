# The nodes imported whichever table lay at an object's path

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: a table was written anew after it had been opened, and its successor's rows were imported.
- **Cause.** Only the path and the version's number were sent.
- **Fix.** The request has the table's sign, and the nodes leave another table to the client. A `DeltaTable` reads its log late, so the client had the same fault, and now checks too. See [followed tables](../followed-tables.md).
- **Test.** `test_the_nodes_read_no_other_table_than_the_object`.
- **Cost.** One more field in the request, and one more read of a Delta object's log.

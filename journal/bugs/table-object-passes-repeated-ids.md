# A table's object passed two rows with one ID

- **Found by** a tester of the clients (a model).
- **Showed** as stale rows that beat 10 of 10 corrections in `insert(DeltaTable)`.
- **Cause.** Objects in memory were treated as frames, whose last row wins.
- **Fix.** `insert`, `Points` and the functions on them refuse such a table, as an import does.
- **Test.** `test_an_object_with_two_rows_for_an_id_is_refused` in `tests/readers/test_table_histories.py`, `test_an_insert_of_a_table_with_two_rows_for_an_id_is_refused` in `tests/transfers/test_table_histories.py`.
- **Cost.** A sort of the IDs' hashes.

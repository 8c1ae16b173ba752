# `match --against` found rows that later ones had replaced

- **Found by** a tester of the clients (a model).
- **Showed** as five matches with the files, and none with the collection that was imported from them.
- **Cause.** Repeated IDs were settled for `--from`, but not for `--against`.
- **Fix.** Of files, the last row of each ID counts, with the same warning. A table in memory keeps all its rows, since nothing promises otherwise, and several vectors for one test item are useful there.
- **Test.** `test_a_replaced_row_is_not_matched` in `tests/client/test_files_beside_rows.py`.
- **Cost.** The IDs are hashed and sorted once.

# A table without IDs was numbered in an order of medoid's own

- **Found by** a tester of the clients (a model).
- **Showed** as 20 of 20 picks that named other rows of the library's read.
- **Cause.** Pieces go oldest first, and Delta and Iceberg read the newest first.
- **Fix.** Rows without IDs are numbered in the library's order. A refusal would have broken programs that only want the picks' columns.
- **Test.** `test_rows_without_ids_are_numbered_as_the_library_reads_them` in `tests/readers/test_table_histories.py`.
- **Cost.** Such rows have other IDs, and so other picks, than in 0.7.0. Delta's order is that of `to_pyarrow_table()` with Arrow's engine.

# A relation of DuckDB raised a bare TypeError

- **Found by** a tester of connectors (a model).
- **Showed** as an error about `create()`.
- **Cause.** Anything with `to_table` was taken for a data set, and DuckDB's writes to its database.
- **Fix.** A relation is read as any Arrow stream.
- **Test.** `test_a_relation_of_duckdb_is_a_table` in `tests/client/test_which_ids.py`.
- **Cost.** None.

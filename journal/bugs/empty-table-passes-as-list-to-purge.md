# A table with no rows passed as a list to purge

- **Found by** a tester of tables (a model).
- **Showed** as exit 0 and "deleted 0 IDs", for a takedown.
- **Cause.** Any sound Parquet or Arrow file with no rows was taken to mean it, so that a match with no leak would stop no pipeline.
- **Fix.** Only a job's answer, a whole export and an array mean it. A purge refuses every empty list.
- **Test.** `test_a_table_with_no_rows_is_no_list` in `tests/client/test_which_ids.py`.
- **Cost.** A user's own empty table needs `--allow-unmatched`, as the manual had said.

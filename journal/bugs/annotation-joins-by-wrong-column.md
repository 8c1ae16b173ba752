# An annotation was joined by `id`, where the rows had their IDs from `key`

- **Found by** a tester of files and annotations (a model).
- **Showed** as 17 of 40 picks that were flagged rows, though the filter barred those.
- **Cause.** Only lists of IDs were compared with the collection's attributes and the columns that its IDs came from.
- **Fix.** Both use `refuse_rivals`, and the import says which column it took.
- **Considered.** The very same test as for lists. Where a collection's ID columns are unknown, that doubts every column that the rows lack, and an annotation consists of those.
- **Test.** `test_entries_are_not_joined_by_a_column_that_gave_no_ids` in `tests/client/test_files_beside_rows.py`.
- **Cost.** Such a file needs `--id-column`.

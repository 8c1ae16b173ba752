# The header of joined CSV files became an entry

- **Found by** a tester of files and annotations (a model).
- **Showed** as 41 entries for 40 rows, and numbers that were compared as text.
- **Cause.** Repeated headers were dropped only from files with vectors.
- **Fix.** They are dropped from any file with more than one column. In a lone column, the header's word may well be a value.
- **Test.** `test_the_headers_of_joined_files_are_no_entries` in `tests/readers/test_entries.py`.
- **Cost.** None.

# `--replace` leaves the rows past a new file's end (open)

- **Found by** a model listing the promises (H13 in [promises-settled.md](../promises-settled.md)). It has no script.
- **Shows** as rows of the old file in a snapshot, after a file of 500 rows has replaced one of 2,000.
- **Cause.** An import only writes rows. `--replace` lifts the refusal to reuse IDs, and deletes nothing.
- **Test.** `tests/client/test_whole_calls.py`: `test_a_shorter_file_replaces_all_the_rows_of_its_namesake`, expected to fail.
- **Tried.** No fix.

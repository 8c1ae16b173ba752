# A match that found no leak could not be excluded

- **Found by** a review of the known issues (a model).
- **Showed** as exit 2 from `select --exclude leaks.csv`, on a pipeline's best outcome.
- **Cause.** Any list with no ID counted as what a failed command leaves.
- **Fix.** A result's header, or a whole Parquet, Arrow or `.npy` file, shows that its writer came to the end. Such a list excludes or deletes nothing.
- **Left.** An empty `.txt` or `.jsonl` has no bytes, just as a failed command's has, and is still refused. So is a user's own CSV with only a header, since a script writes that before it fails.
- **Test.** `test_a_match_that_finds_no_leak_stops_no_pipeline` in `tests/client/test_files_beside_rows.py`.
- **Cost.** None.

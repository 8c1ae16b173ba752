# A Delta object with mixed times raised a bare error

- **Found by** a tester of the clients (a model).
- **Showed** as `ArrowTypeError` from `medoid.select`, when one file had Spark's INT96 times.
- **Cause.** The pieces were joined in their files' own types, outside any guard.
- **Fix.** A column whose files differ takes the table's type, and any other failure names the file.
- **Test.** `test_files_whose_times_are_stored_in_different_ways` in `tests/readers/test_table_histories.py`.
- **Cost.** None.

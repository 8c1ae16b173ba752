# A table's file that was added again counted as known

- **Found by** a tester of the connectors (a model).
- **Showed** as 40 of 40 stale vectors, after Iceberg's `add_files` of a file that was written again under its name.
- **Cause.** A piece was known by its name and size alone, in Delta and Lance too.
- **Fix.** A followed table's record also has a digest of when each piece was added: Iceberg's snapshot, or Delta's time. Lance has neither, so a file whose name Lance did not draw goes by its own time or tag. If the digest of the known pieces differs, the whole table is read.
- **Test.** `test_a_file_that_was_added_again_is_not_known` in `tests/transfers/test_table_histories.py`, `test_a_table_that_release_0_7_followed_is_still_known` in `tests/transfers/test_table_histories.py`.
- **Cost.** One optional field in the record. A record of 0.7.0 lacks it and is trusted once, so a file that was rewritten before the first import by 0.8.0 is still missed.

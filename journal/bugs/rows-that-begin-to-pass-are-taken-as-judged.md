# Rows that began to pass a match's filter were read as clean

- **Found by** a tester of updates and annotations (a model).
- **Showed** as 20 copies of test items in an export of `kept and nearest is null`.
- **Cause.** The check before a read compared only the parent's epoch.
- **Fix.** It applies the update's own rule, to the annotations that the reader names.
- **Test.** `tests/cluster/test_changes.py`: `test_a_match_of_the_kept_rows_must_follow_their_update`.
- **Cost.** Some reads are refused until an update. See [the design](../what-has-changed.md).

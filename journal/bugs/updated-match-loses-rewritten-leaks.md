# A purge took the verdicts on rows that were written again

- **Found by** a tester of purges and annotations (a model).
- **Showed** as a match with none of its 20 leaks, for good, so that `nearest is null` passed them.
- **Cause.** The purge erased the stage of any job, and the annotation's entries in every epoch.
- **Fix.** It spares a job that read its rows after the delete, and erases only up to the withdrawal.
- **Test.** `tests/data/test_purge_versions.py`: `test_verdicts_on_rows_that_are_written_again_stay`.
- **Cost.** A scan of the annotation before its next snapshot, and format 8. See [the design](../purge-versions.md).

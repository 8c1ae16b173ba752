# An updated match lacked the leaks of rows that were purged and written again

**Found by** a tester (a model), before the release.

**How it showed.** Ten rows of the test set were purged, and inserted again. `match --update` judged no row, and the annotation had 315 of 331 leaks.

**Cause.** The purge erased the entries that named those rows, and the test set's digest was then the same as before.

**Fix.** The annotation records that collection's epoch beside its digest.

**Test.** In tests/cluster/test_updates.py, `test_rows_that_were_purged_and_written_again_are_matched_against_again`.

**What is left.** An update against an export from before the purge leaves the erased entries erased.

# An edit during an update hid a lost representative

- **Found by** a tester of the rule for verdicts (a model).
- **Showed** as an export of 41 kept rows, which one more update made 51. Ten kept rows had been dropped by hand while the update ran.
- **Cause.** The check skipped its count if the annotation was still at the epoch of the update's commit. That epoch includes edits which the update never saw.
- **Fix.** The count is skipped only for a dedup as it was first saved. Noting the epoch that the update read would have spared the count, but needed a new stored field.
- **Test.** `tests/cluster/test_changes.py`: `test_a_representative_that_is_dropped_during_an_update_is_missed`.
- **Cost.** The first read after a dedup's update runs the query that counts, as it does after any write to the parent. That reads no vectors, and each coordinator caches the answer. Its time at full size has not been measured.

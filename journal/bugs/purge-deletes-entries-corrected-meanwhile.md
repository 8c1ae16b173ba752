# A purge deleted entries that were corrected while it ran

- **Found by** a tester of purges and annotations (a model).
- **Showed** as acknowledged entries that named no purged row and were gone.
- **Cause.** The steward searched by value, and deleted by ID a moment later.
- **Fix.** The sealer withdraws the live entries that name the rows, at the purge's place among the writes. Only versions up to there are erased.
- **Test.** `tests/data/test_purge_versions.py`: `test_an_entry_that_is_corrected_after_the_search_stays`.
- **Cost.** A scan of the annotation before its next snapshot, and format 8. See [the design](../purge-versions.md).

# A purge took the new verdicts of an update beside it

- **Found by** a tester of purges and annotations (a model).
- **Showed** as an updated match with 981 of 1,000 entries, which no later update mended.
- **Cause.** The purge's delete by ID won over the update's new entries for those IDs.
- **Fix.** An update's snapshot of the annotation follows the withdrawal, and the purge erases nothing after that.
- **Test.** `tests/data/test_purge_versions.py`: `test_an_update_keeps_the_new_verdicts_on_a_purged_rows_matches`.
- **Cost.** A scan of the annotation before its next snapshot, and format 8. See [the design](../purge-versions.md).

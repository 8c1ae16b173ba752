# A purge retired a snapshot that never named its row

- **Found by** a tester of purges and annotations (a model).
- **Showed** as another team's named snapshot, and a job's result, that were gone for good.
- **Cause.** An entry was erased through its last version that named the row, with all earlier ones.
- **Fix.** Only the versions that name a row are erased, and only the snapshots that see one are retired.
- **Test.** `tests/data/test_purge_versions.py`: `test_a_snapshot_from_before_an_entry_named_the_row_stays`.
- **Cost.** A scan of the annotation before its next snapshot, and format 8. See [the design](../purge-versions.md).

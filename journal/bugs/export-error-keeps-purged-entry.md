# An export's error kept a purged entry's value

- **Found by** a tester of purges and backups (a model).
- **Showed** in `transfers wait`, after the entry was purged from an annotation that the export had read.
- **Cause.** Reports were deleted by the name of the transfer's own collection.
- **Fix.** `data/purged_reports.py` follows all that a transfer read, and their relatives. It runs again once the snapshots are retired, for exports that began meanwhile.
- **Test.** `tests/data/test_purge_lineage.py`: `test_the_purge_of_an_annotation_reaches_the_error_of_an_export_that_read_it`.
- **Cost.** A purge reads the day's transfers twice.
- **First attempt.** Only the steward deleted them. An existing test showed that they used to be gone by the acknowledgement, so the start does it too.

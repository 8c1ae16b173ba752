# A second restore accepted a backup that the first had refused

- **Found by** a model testing the operator's tools (`second-restore-brings-purged-back`).
- **Showed** as a purged row in a fresh snapshot, after `--skip-lost` and starting over.
- **Cause.** The first restore held the backup again, and a held backup counted as mended in every collection.
- **Fix.** It counts as mended only in the collections whose files its hold names. That also reads the holds of 0.3.0 rightly.
- **Test.** `tests/data/test_restore_away.py`: `test_a_collection_that_was_left_out_for_its_purged_rows_is_left_out_again`.
- **Cost.** None.

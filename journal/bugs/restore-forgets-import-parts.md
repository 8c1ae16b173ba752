# A restore forgot which parts an unfinished import had written

- **Found by** a model testing the operator's tools (`restore-forgets-import-parts`).
- **Showed** as an import of 0 rows after a restore. Resuming it brought a purged row back, and abandoning it dropped its claim on IDs.
- **Cause.** A backup had the import and its rows, but not the receipts of its parts.
- **Fix.** It has those of all parts but the ones whose batches were unsealed. Comparing with the head's revision alone would lose them in a backup made just after a restore.
- **Test.** `tests/data/test_restore_remains.py`: `test_an_import_resumes_after_restores_without_sending_its_purged_rows_again`.
- **Cost.** A receipt for each part in the backup's file. Backups of 0.3.0 do not have them, and nothing can tell them afterwards.
- **Open** for those, as in `untimed-retry-after-restore`. A row's `$origin` names its part, but a part whose rows were all purged leaves none.

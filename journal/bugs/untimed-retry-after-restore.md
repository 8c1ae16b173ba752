# A retry with a request ID and no ticket took effect twice after a restore

- **Found by** a model testing purges and restores (`untimed-retry-after-restore`).
- **Showed** over HTTP as a purged row that came back, a correction that was undone, and a new row that was deleted.
- **Cause.** Backups lacked the receipts of such writes, and with no ticket nothing shows that a request is older than the restore.
- **Fix.** A backup has the receipts of the writes that it has, also those kept under its collections' names. A restore leases them for a whole window.
- **Test.** `tests/data/test_restore_remains.py`: `test_a_write_with_only_a_request_id_is_not_made_again_after_a_restore`.
- **Cost.** A receipt or two in the backup's file for each such write of the last window. Backups of 0.3.0 do not have them, and nothing can tell them afterwards.
- **Open** for those: the rows of a backup do not say which request wrote them, and a retry looks like a first attempt. `test_a_retry_is_not_made_again_after_the_restore_of_a_backup_by_release_3` is expected to fail.

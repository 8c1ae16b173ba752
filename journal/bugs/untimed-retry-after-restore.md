# A retry with a request ID and no ticket took effect twice after a restore

- **Found by** a model testing purges and restores (`untimed-retry-after-restore`).
- **Showed** over HTTP as a purged row that came back, a correction that was undone, and a new row that was deleted.
- **Cause.** Backups lacked the receipts of such writes, and with no ticket nothing shows that a request is older than the restore.
- **Fix.** A backup has the receipts of the writes that it has, also those kept under its collections' names. A restore leases them for a whole window.
- **Test.** `tests/data/test_restore_remains.py`: `test_a_write_with_only_a_request_id_is_not_made_again_after_a_restore`.
- **Cost.** A receipt or two in the backup's file for each such write of the last window. Backups of 0.3.0 do not have them, and nothing can tell them afterwards.
- **For those**, the rows do not say which request wrote them, and a retry looks like a first attempt. So for one request window after such a restore, a write to a restored collection
  with a request ID and no ticket gets 412. A later retry is a new write in any case. The clients always send a ticket. Test: `tests/data/test_after_restore.py`, on a stored backup of 0.3.0.
- **Left.** Those backups also lack the receipts of an import's parts. An import that is resumed after their restore sends such parts again, at any later time, and so undoes writes to their rows that came in between.

# A retry with a request ID and no ticket took effect twice after a restore

- **Found by** a model testing purges and restores (`untimed-retry-after-restore`).
- **Showed** over HTTP as a purged row that came back, a correction that was undone, and a new row that was deleted.
- **Cause.** Backups lacked the receipts of such writes, and with no ticket nothing shows that a request is older than the restore.
- **Fix.** A backup has the receipts of the writes that it has, also those kept under its collections' names. A restore leases them for a whole window.
- **Test.** `tests/data/test_restore_remains.py`: `test_a_write_with_only_a_request_id_is_not_made_again_after_a_restore`.
- **Cost.** A receipt or two in the backup's file for each such write of the last window. Backups of 0.3.0 do not have them, and nothing can tell them afterwards.
- **For those**, the rows do not say which request wrote them, and a retry looks like a first attempt. So for one request window after such a restore, a write to a restored collection
  with a request ID and no ticket gets 412. A later retry is a new write in any case. The clients always send a ticket. Test: `tests/data/test_after_restore.py`, on a stored backup of 0.3.0.
- **Imports.** Those backups also lack the receipts of an import's parts. An import that was resumed after their restore sent such parts again, at any later time. A part loses to its own
  stored versions, but a purge erases those, so purged rows came back. Now an import that 0.3.0 or earlier began, and that has been through any restore, takes no more parts, and the
  refusal says how to abandon it and import anew. A flag set by the restore would have missed catalogs that 0.4.0 restored, and their later backups. The missing tag, which 0.4.0 added
  to every import, marks them all. Test: `test_an_import_whose_receipts_an_old_backup_lacks_is_not_resumed`.

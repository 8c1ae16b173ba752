# An export that a purge stopped left its files

- **Found by** a model reading the manual and the journal.
- **Showed** as files with the purged rows in the team's location, which no rerun could finish.
- **Cause.** The driver only failed.
- **Fix.** If its snapshot is gone, it has a node delete them first. A folder loses its drafts, which also shuts out late writers. A bucket keeps its marker, so a late delete meets no other export.
- **Test.** `tests/transfers/test_exporting.py`: `test_a_purge_has_the_nodes_delete_the_files_so_far` and `test_a_discarded_export_leaves_no_rows_and_spares_any_other`.
- **Cost.** One more call between a coordinator and a node.
- **Left.** An upload to a bucket that is already under way may still land. An export that was cancelled or had failed before the purge, or that a client writes, keeps its files as a finished one does.

## Second part: an export that had stopped before the purge

- **Found by** a model that followed the journal's leads.
- **Showed** as exit 0, with the row still in `_unfinished` of a cancelled export.
- **Cause.** A purge looked only at the transfers that still ran.
- **Fix.** An export by the nodes is on record, and in the roll, from before its first row until it is published. A purge marks it unless its snapshots are still there, and the steward has the nodes delete the files, also those that were already moved up. If they cannot, the purge names the folder until they can, or until an admin cancels the transfer.
- **Test.** tests/transfers/test_stopped_exports.py.
- **Cost.** Two more writes to the catalog for each export. One whose snapshot has expired starts anew after a purge of its collection.
- **Left.** A bucket is swept twice, ten seconds apart, and an upload that takes longer may still land. A share that no machine has mounted looks like a deleted folder. Exports that a client writes are the user's.

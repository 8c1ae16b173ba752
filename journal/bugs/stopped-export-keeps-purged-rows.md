# An export that a purge stopped left its files

- **Found by** a model reading the manual and the journal.
- **Showed** as files with the purged rows in the team's location, which no rerun could finish.
- **Cause.** The driver only failed.
- **Fix.** If its snapshot is gone, it has a node delete them first. A folder loses its drafts, which also shuts out late writers. A bucket keeps its marker, so a late delete meets no other export.
- **Test.** `tests/transfers/test_exporting.py`: `test_a_purge_has_the_nodes_delete_the_files_so_far` and `test_a_discarded_export_leaves_no_rows_and_spares_any_other`.
- **Cost.** One more call between a coordinator and a node.
- **Left.** An upload to a bucket that is already under way may still land. An export that was cancelled or had failed before the purge, or that a client writes, keeps its files as a finished one does.

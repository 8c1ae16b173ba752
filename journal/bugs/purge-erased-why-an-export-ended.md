# A purge erased the reason for which it had ended an export (fixed)

- **Found by** the simulator, with the second seed that `test_a_purge_has_the_nodes_delete_the_files_so_far` was run with.
- **Showed** as "its cause is no longer known" in place of "held purged rows, and was retired". A note that the user must delete leftover files would have gone with it.
- **Cause.** The error was only in the export's report. A purge deletes the reports of ended transfers whole, so the user had the cause only if they asked before that.
- **Fix.** An export's error that can quote no row, such as a missing snapshot or right, is kept in its record.
- **Test.** That test now asks again once the purge is done, so it does not depend on the order.

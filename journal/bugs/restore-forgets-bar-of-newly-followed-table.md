# After a restore, a table that the backup did not know brings purged rows back

This bug is open.

- **Found by** a tester of table imports (a model).
- **Shows** when a collection begins to follow a table after its last backup, rows are purged, and the catalog is restored. The next import of the table exits 0, and the purged rows are back.
- **Cause.** A purge bars only the tables that a backup has. `for_roll` in `catalog/reruns.py` carries the bars that bind an unfinished import, but not those that bind a followed table.
- **Way round.** Make a backup after a table's first import, or repeat the purges after the restore.
- **Why it is not fixed.** It was found too late for a change of the roll.
- **Test.** `test_it_stays_out_after_the_restore_of_a_backup_that_lacks_the_table` in `tests/transfers/test_table_bars.py`, which is expected to fail.

# A followed table brought purged rows back

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: the weekly import after a compaction served the rows again.
- **Cause.** A purge barred only the imports that were unfinished.
- **Fix.** Its bar also binds each followed table. Parts report the barred IDs that they meet, and each commit keeps just those in a bar of the table's own. Backups' patches and annotations get bars too. See [followed tables](../followed-tables.md).
- **Test.** `tests/transfers/test_table_bars.py`.
- **Cost.** 16 bytes for each such ID, which every part is sent. The bars are of format 8. Purges from before the upgrade have left none.

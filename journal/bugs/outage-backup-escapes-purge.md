# A purge passed over a backup that was made during an outage

- **Found by** a tester of purges and backups (a model).
- **Showed** as a purged row that was served after a plain restore, beside one old disk.
- **Cause.** A backup whose layout is out of reach holds no segments. The purge took that layout for another file, and waited only for backups that held a file which it had replaced.
- **Fix.** Such a layout is searched, and its mend names all its segments. A backup that cannot be searched keeps the purge and its list, even with none of its files in sight.
- **Test.** `tests/data/test_purge_waits.py`: `test_a_backup_that_was_made_without_its_layout_loses_the_rows`.
- **Cost.** Beside a backup whose files are gone for good, a purge exits 3 until that backup is released or replaced.
- **Not chosen.** Only waiting. One hourly backup during an outage would then hold up every purge for an hour.

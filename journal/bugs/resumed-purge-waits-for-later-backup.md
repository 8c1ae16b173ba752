# A resumed purge waited for the backups of a later collection of its name

- **Found by** a model testing purges and restores (`resumed-purge-waits-for-later-backup`).
- **Showed** as a purge that stayed `waiting` after a restore, for a backup that never had the row.
- **Cause.** Earlier and later namesakes were told apart by revisions. A restore writes the holds before the purges, so every backup then seemed the older.
- **Fix.** A hold's label and a purge each have the clock and the revision at which they began, which can be compared across restores.
- **Test.** `tests/data/test_purge_reach.py`: `test_a_resumed_purge_does_not_wait_for_a_later_collection_of_its_name`.
- **Cost.** None. If release 0.3.0 made the backup or began the purge, the order is not known after a restore, and the purge waits.

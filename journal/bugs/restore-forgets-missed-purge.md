# A restore forgot a missed purge of a collection that its own backup lacked

- **Found by** a model testing the reworked restores (`restore-forgets-missed-purge`), before any release had it.
- **Showed** as a purged row that was back, with exit 0, on starting over with another backup.
- **Cause.** A restore that joins a missed roll closes the gap for every collection, but noted the purges only of those in its own backup.
- **Fix.** It notes those of every held backup, and every collection that has a mark of its own on that roll.
- **Test.** `tests/data/test_restore_doubts.py`: `test_a_missed_purge_is_remembered_by_the_restore_of_a_backup_without_its_collection`.

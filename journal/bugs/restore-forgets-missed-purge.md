# A restore forgot a missed purge of a collection that its own backup lacked

- **Found by** a model testing the reworked restores (`restore-forgets-missed-purge`), before any release had it.
- **Showed** as a purged row that was back, with exit 0, on starting over with another backup.
- **Cause.** A restore that joins a missed roll closes the gap for every collection, but noted the purges only of those in its own backup.
- **Fix.** It notes those of every held backup, and every collection that has a mark of its own on that roll.
- **Since.** The [roll lies in the recovery location](../recovery-location.md), and the code of this fix is gone.
- **Test.** `tests/data/test_restore_away.py`: `test_a_purge_goes_on_though_no_disk_has_heard_of_it`; `tests/data/test_restore_no_location.py`: the one on a backup of release 4.

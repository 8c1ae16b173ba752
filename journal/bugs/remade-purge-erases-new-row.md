# A purge that the steward made again erased a later row from a newer backup

- **Found by** a model testing the reworked restores (`remade-purge-erases-new-row`), before any release had it.
- **Showed** as 999 of 1,000 rows and a snapshot gone, on starting over with a backup that had been made after the real purge.
- **Cause.** The purge had a new key and no word of what it stood for. The restore found a purge whose delete the backup lacked, and took every version.
- **Fix.** Its record names the backups that only the missed roll held, and an epoch from before the real purge. It never searches those backups, and a restore of one carries it on only up to that epoch, with no delete. If the missed purge was unfinished and there are such backups, it is not made again, and `status` says to ask for it.
- **Not taken.** Always leaving it to the operator when there are such backups: the purged rows would be back until then.
- **Since.** The [roll lies in the recovery location](../recovery-location.md), and the code of this fix is gone.
- **Test.** `tests/data/test_restore_away.py`: `test_a_collection_that_was_left_out_is_restored_by_the_next_restore`.

# A purge that the steward made again erased a later row from a newer backup

- **Found by** a model testing the reworked restores (`remade-purge-erases-new-row`), before any release had it.
- **Showed** as 999 of 1,000 rows and a snapshot gone, on starting over with a backup that had been made after the real purge.
- **Cause.** The purge had a new key and no word of what it stood for. The restore found a purge whose delete the backup lacked, and took every version.
- **Fix.** Its record names the backups that only the missed roll held, and an epoch from before the real purge. It never searches those backups, and a restore of one carries it on only up to that epoch, with no delete. If the missed purge was unfinished and there are such backups, it is not made again, and `status` says to ask for it.
- **Not taken.** Always leaving it to the operator when there are such backups: the purged rows would be back until then.
- **Test.** `tests/data/test_restore_doubts.py`: `test_a_purge_that_is_made_again_spares_what_a_later_backup_has_from_after_it`.

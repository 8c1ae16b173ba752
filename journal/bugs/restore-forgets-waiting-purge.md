# A restore undid a purge that waited for its backup

- **Found by** a model testing purges and restores (`restore-forgets-waiting-purge`).
- **Showed** as a restore that exited 0 with the purged row back, though the purge had named that backup and was unfinished.
- **Cause.** The purge deleted its list before it worked out which backups may have a namesake. And a restore carried purges on by uid alone.
- **Fix.** The list stays while any backup is named. A restore finds the namesake in the backup's file, and purges it if the backup was begun before the purge, which now records that moment.
  It writes the purge's list anew, so that no later restore does the same again. For a purge by 0.3.0, which has no such moment, it refuses as for any that cannot go on.
- **Test.** `tests/data/test_purge_reach.py`: `test_a_restore_of_such_a_backup_carries_the_purge_on_and_spares_later_collections`.
- **Cost.** The IDs stay on the disks for as long as the purge waits, as the rows do.
- **Not tried.** A restore that has also missed the roll with that purge. By reading, the late disk's roll is still matched by uid alone.

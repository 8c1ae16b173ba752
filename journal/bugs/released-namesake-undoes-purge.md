# A released backup of a dropped namesake was restored with the purged rows

- **Found by** a model testing the operator's tools (`released-namesake-undoes-purge`).
- **Showed** as a restore that exited 0 and brought a purged ID back, from a disk that had been away.
- **Cause.** A purge left its mark by uid, and found namesakes only in backups that were still held.
- **Fix.** It also leaves one by team and name, and a restore tests that for each collection of a released backup.
- **Test.** `tests/data/test_restore_away.py`: `test_a_released_backup_of_a_purged_collections_namesake_is_refused`.
- **Cost.** A record for each purged name. Purges by 0.3.0 left none, and a roll that turns up after the restore is not searched for them.

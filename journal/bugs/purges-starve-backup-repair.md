# While purges kept coming, a backup's files were not repaired

- **Found by** a model testing the cluster under faults (`purges-starve-backup-repair`).
- **Showed** as missing copies of files that only a backup needed, for as long as purges overlapped.
- **Cause.** Repair left out every backup of a collection that had a purge collecting.
- **Fix.** It leaves out only those that the purge has not cleared, or whose mend has changed since the survey.
- **Test.** `tests/data/test_purge_lost_files.py`, on a mended backup.
- **Cost.** None.

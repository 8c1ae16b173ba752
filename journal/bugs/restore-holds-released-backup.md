# A restore held a released backup again, and purges waited for its deleted files

- **Found by** a tester with a record of clients' requests (a model), once, with no script. The cause comes from its logs.
- **How it showed.** A catalog with 30 unfinished purges was lost 13 s after a new backup had released an old one. After the restore, the steward logged for four minutes that the old backup could not be searched. The purges waited, and so did the reads of their annotations.
- **Cause.** A release reached the roll only with the purger's next step, which took minutes there. The files that only that backup had kept were long past their grace, and went at once. So the roll named a backup without files, and a restore cannot tell those from files on a disk that is late.
- **Fix.** Before it deletes files, the collector of garbage publishes a roll that is behind the list of backups.
- **Test.** `test_a_restore_does_not_hold_a_released_backup_whose_files_are_deleted`.
- **What is left.** If the recovery location is out of reach, the files are deleted all the same, since an outage there must not fill the disks. After a restore from that state, the purge names the backup, and the operator releases it again.
- **Cost.** Two more reads of the catalog in a round that deletes files. While the location hangs with a roll that is behind, such a round also waits for its time limit.

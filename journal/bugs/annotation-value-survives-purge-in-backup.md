# A purged entry's value stayed in a backup's kept result

- **Found by** a tester of purges and backups (a model).
- **Showed** as the name of a group, on three disks after the purge and in the result after a restore.
- **Cause.** A kept job's files are held under its own collection, and an annotation's purge looked only at the annotation's part of each backup.
- **Fix.** It also searches the parent's part, and strips each result that cites a snapshot which does not stay. A backup is clear only once both parts are.
  A restore strips any kept result whose annotation's snapshot it does not restore. That covers unfinished purges, and those that 0.5.0 finished.
- **Test.** `tests/data/test_purge_lineage.py`: `test_a_kept_result_in_a_backup_loses_the_values_of_purged_entries`.
- **Cost.** An annotation's purge reads each of the parent's kept results once.
- **Not chosen.** Refusing to keep a job that is balanced by an annotation's column. That is ordinary use, and would leave the results that are kept already.
- **Nearly missed.** A restore takes a mend that the location lacks for the sign of an old location, unless a purge of that collection goes on. The purges of its annotations now count too.

# A job's request kept the name of a purged group

- **Found by** a tester who compared answers with an oracle (a model).
- **Showed** in `jobs list`, for a job that was given the `group_parameters` which `auto` had chosen.
- **Cause.** A short request lay in the job's record, which a purge only marks as erased.
- **Fix.** A request that names groups always lies in a file, which goes with the result. A record of 0.5.0 loses them when its result is erased.
  If the result stays, because the job is kept or its collection was dropped, the purge writes that file again without the names, in the backups too.
  So it does for a cancelled job, which a tester of this fix found to be left out.
  The replies to changes are recorded in etcd for their repeats, but with a count in place of the names.
- **Tests.** `test_so_does_that_of_a_cancelled_job`, `test_a_request_loses_the_names_of_its_groups` and `test_so_does_one_in_a_backup_unless_its_snapshot_stays` in `tests/data/test_purge_lineage.py`.
- **Cost.** One more small file for such a job, which is read each time that the job is shown.
  It caused [two](backup-request-loses-shared-group.md) more [bugs](reply-shows-stand-in-for-groups.md).

# Backups of an outage released the last one with three copies (fixed)

- **Found by** a tester of the operator's tools (a model). Release 0.5.0 loses these rows too.
- **Showed** with one of three machines away during a merge and two automatic backups. The other two were then lost, with the catalog. No backup restored, though the third disk had every row.
- **Cause.** A backup counted against the earlier ones if each of its files had one copy. Fallbacks protect only the live catalog.
- **Fix.** An automatic backup that is made while any collection has a fallback is *weak*. It does not count against the last one that is not.
- **Test.** `test_those_of_an_outage_spare_the_last_that_the_absent_disk_can_restore` in tests/operations/test_automatic_backups.py.
- **Cost.** One more backup holds its room until the first one after the repair. `catalog release --automatic` frees it.
- **Not chosen.** Counting copies. Among 800 machines some file always lacks one, so one backup would stay for good.
- **The whole kind, later.** An operator's backups were not covered, only one safer backup was spared, and a fallback shows only writes of rows. A snapshot or a result that is kept in the outage has two copies too, and a restore leaves out a collection that lacks one file.
  Now any backup is weak while there is a fallback or too few machines are up, and a weak one counts against no whole one that is not. I tried counting copies again, and dropped it for the reason above.
  The test is now `test_those_of_an_outage_release_none_that_the_absent_disk_can_restore`, for both kinds of backup.
- **Just after the outage,** found by a tester (a model). A job was kept in the outage, and a backup was made when the machine was back but the job's files still had two copies. It released the safer one, and after the loss of those two disks nothing restored.
  A backup is now also weak while a file of its kept jobs or snapshots lists too few holders (`test_one_with_a_job_from_an_outage_releases_none_until_that_is_repaired`). Holders that are down count, so a large cluster's usual absences do not matter.
- **A limit.** A purge during the outage mends the spared backups with files that have two copies, since it must not wait with erasing. A weak backup also stays weak once its files are repaired, so a later outage's backups count against it.

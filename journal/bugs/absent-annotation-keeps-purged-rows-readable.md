# What one purge could not search kept the rows of others readable

- **Found by** a tester of purges and backups (a model).
- **Showed** as a row that was served 75 s after its purge was acknowledged, while another team's annotation was out of reach.
- **Cause.** A collection's purges took turns, and the first waited for the annotation. A sibling was worse: one kept result out of reach ended the look before any snapshot was retired.
- **Fix.** The turns are gone. They existed so that a job without a snapshot was sure to be older than the purge. A job's record now has its epoch, which says that directly.
  A job's file that cannot be read keeps the purge `erasing`, is named in `waits_for_jobs`, and stops nothing else. A dry run names such jobs and annotations too, where it failed.
- **Test.** `tests/data/test_purge_waits.py`: `test_a_later_purge_goes_on_while_an_annotation_is_out_of_reach` and `test_a_kept_result_that_is_out_of_reach_leaves_no_snapshot_readable`.
- **Cost.** Large purges of one collection share the disks, so the first ends later. A kept job by 0.5.0 has no epoch. It is erased if it picked a new row with a waiting purge's ID, and a later purge retires its snapshot.
- **Not chosen.** Marking the first purge's own part as done, and keeping the turns. That covers the annotation and none of the other waits.
- **A partition out of reach** kept the purge's rows in all others readable too. The purge now retires what those show, and adds up its figures over the steps (`test_a_partition_that_is_out_of_reach_leaves_no_other_readable`).
  The first attempt only caught a failed search. The test showed that the seal of the delete fails before that, so the purge now does this unsealed too, up to the last sealed epoch.
- **Left.** Its files and its annotations' entries still wait for that partition. A shared file cannot be written again, and a job could save new entries, while a snapshot with the rows may be left.

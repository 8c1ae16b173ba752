# On a loaded cluster a purge took a minute to end, with nothing left to wait for

- **Found by** a full run of the tests: `test_a_purge_of_old_data_waits_for_a_backup_that_does_not_say_whose_files_it_keeps` gives a purge 60 s after `catalog release`, and it took 62 s.
- **A wrong guess** was that a recent fix had added a second grace of garbage collection. A trace of the nodes' files showed the released segments gone 3 s after the release. The purge noticed that 18 s later.
- **Cause.** It is as old as 0.5.0. A purge ends in three rounds: its list of IDs leaves the catalog, then the nodes, and then it is seen to be gone. After each the steward rested five times as long as the round took, up to 20 s. Under load that made three rests of 20 s.
- **Fix.** Those rounds count as work, so no rest lies between them. The rest before the first remains.
- **Test.** `test_the_steward_does_not_rest_when_only_a_purges_list_is_left`. The test that failed is unchanged.
- **Cost.** Each purge can cut two rests short, and no more, even if its list will not go.

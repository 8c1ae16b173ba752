# A check of edited tests

A developer (a model) who wrote none of these edits compared each with the test before it.

| Test | Finding |
|---|---|
| `test_dedup_on_small_boxes.py` | **It was weaker.** The limit had gone from 400 to 500 MiB for every stage, and the run with no spare memory was gone. That run is back, and passes. So is the limit of 400, except for the tasks that hold the sample of 2.2M rows, which plan 410 MB and do not fit. The test that first showed the bug allowed 1 GiB. |
| `copy_disk` | As strict, by reading. It pauses the member while it copies, so the copy is a state that a disk could really have. |
| The mocks of `Remnants._dropped` | As strict, by reading. Neither test has a dropped collection, and no assertion changed. |
| `test_a_purge_does_not_let_an_earlier_import_write_a_later_ones_row` | Stricter, by reading. The purge must now succeed, and comes before the import resumes. The rows at the end are the same. |
| `test_a_slow_run_does_not_write_files_that_have_become_known` | Stricter, by reading. The import must succeed where it was refused, with the same rows at the end. |
| `test_a_driver_that_has_just_taken_over_names_a_partition_that_is_away` | With the look for a partition turned off, it fails with "its turn", as the bug did. |

## The write leader's lease, and purges that wait

A tester (a model) who wrote neither change compared the four replacements with the tests before them, and planted bugs in the code that they cover.

| Test | Finding |
|---|---|
| `test_so_it_does_if_they_reach_no_third`, for an expected failure | Stricter, since the old case never passed. The slow write now goes through the leader, and the other coordinator must refuse. That a slow write lands through the one that is cut off is gone by design. The case with a third coordinator is unchanged. It fails if the lease is ignored, or if the term is written without one. |
| `test_a_coordinator_that_reaches_no_other_waits_for_the_leader_to_fail`, for `..._seldom_ends_their_term` | As strict. Both require a refusal and then a write. Three causes replace the timer, and each fails if the term is never given up, or always. The old timer also covered a leader that lives but that nobody can call, and nothing replaced that. It is now fixed and tested: see [the entry](bugs/unreachable-leader-keeps-its-term.md). |
| `test_a_purge_ends_a_match_..._and_waits_for_one_that_may` | **It was a little weaker.** The old test had the innocent match outlive the whole purge, and the new one cancelled it first. Now it ends, and its answer must be the same after the second search. It fails if no job is waited for, or if a later one is. |
| `test_so_it_does_if_the_id_is_in_a_piece_that_is_yet_to_come`, for an expected failure | Stricter. It also requires that the saved annotation and the disks lack the ID, with the job deleted or not. It lets the match return the ID while the purge is open, as the rule does. It fails if no job is waited for. |


## A correction that was named like a shard

`test_a_named_file_may_correct_the_first_few_rows` called its correction `1.parquet`, beside `0.parquet`. Those are the names of the bug in [short-last-shard-restarts-ids](bugs/short-last-shard-restarts-ids.md), so it is now `fixes.parquet`.
A second reader (a model) found the test as strict: it asserts the same rows and the same refusal, and the old names are now among the cases that must be refused.

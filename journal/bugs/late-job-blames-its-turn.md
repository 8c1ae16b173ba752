# A job that changed drivers at its time limit blamed "its turn"

- **Found by** the full test run, once, in `test_a_job_is_delayed_while_copies_are_away_and_refused_when_they_are_gone`.
- **Cause.** Coordinators hand on a job whose nodes they cannot reach, about every 4 s. The third took it 0.1 s before its limit of 8 s, had met no trouble yet, and ended it with the wrong reason.
- **Fix.** A driver that knows no reason looks for a partition whose holders are all down, with the check that frames already had.
- **Test.** `test_a_driver_that_has_just_taken_over_names_a_partition_that_is_away`, with mocks. The test that failed is unchanged.
- **Cost.** Such a refusal can come up to 1 s later.

# The estimate for random picks became the job's own value

- **Found by** a tester of jobs (a model).
- **Showed** as an estimate of 567 where `score` gave 1,927, with groups or a target, when fewer than k rows passed `--avoid`.
- **Cause.** Those routes told the scoring how many candidates had passed, and the plain route how many there were. So the scoring took the picks for the only subset.
- **Fix.** Every route counts the candidates before `--avoid`. The certified share of such a job is therefore no longer 1, as on the plain route.
- **Test.** `test_the_random_estimate_takes_no_notice_though_the_picks_are_all_that_qualify` in `tests/client/test_avoid.py`.
- **Cost.** None.

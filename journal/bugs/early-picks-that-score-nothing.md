# A job gave its picks early, and was then refused because they were arbitrary (fixed)

- **Found by** a tester (a model) who compared `job.picks()` with `job.wait()` over 35 kinds of request, with the last task held back.
- **Showed** as 20 IDs from `picks()`, and "the picks score 0" from `wait()`, when all weights were 0 or no candidate was near the target.
- **Cause.** The rule for early picks listed the refusals of the last task. This one is made later, by the coordinator.
- **Fix.** A job with weights or a target gives its picks only with its result. In any other job a pick serves itself, so the value is not 0.
- **Test.** `test_picks_that_will_score_nothing_are_not_given` in tests/cluster/test_picks.py.
- **Cost.** Such jobs lose their early picks. A root that proved one exact gain above 0 could give them back, but every route would have to.
- **Beside it.** A job that only asks an earlier result for other columns kept its picks back until it had scored them again. It now gives them at once.

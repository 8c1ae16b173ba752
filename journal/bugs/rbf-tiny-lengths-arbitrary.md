# Tiny vectors got arbitrary picks under `rbf`

- **Found by** a model testing jobs (`rbf-tiny-lengths-arbitrary`).
- **Showed** as 0.18 of greedy on vectors of length 1e-25.
- **Cause.** Squared distances underflow in float32, as they overflow past 1e17.
- **Fix.** Both ends are a stated limit. The job is refused, with the factor to scale the vectors by. Scaling within the search was not tried: the
  frame is shared by jobs of any gamma.
- **Test.** `tests/jobs/test_extremes.py`.
- **Cost.** The refusal comes only after the search.

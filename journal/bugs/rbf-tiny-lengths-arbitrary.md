# Tiny vectors got arbitrary picks under `rbf`

- **Found by** a model testing jobs (`rbf-tiny-lengths-arbitrary`).
- **Showed** as 0.18 of greedy on vectors of length 1e-25.
- **Cause.** Squared distances underflow in float32, as they overflow past 1e17.
- **Tried.** Refusing both ends, which was no cure for valid rows.
- **Fix.** With a gamma past 2^±64, every task sees the rows times a power of two (`jobs/rescaling.py`). A first sweep finds one that loses no bit. The
  snapshot's frame is shared by jobs of any gamma, so such a job fits its own. Rows from 1e-40 to 1e37 work, on every route.
- **Test.** `tests/jobs/test_extremes.py`, and on a cluster `tests/client/test_extreme_scales.py`.
- **Cost.** For such a job: one more sweep, a frame, and a copy of each share. Numbers that span too much for any one power are still refused, after the search.

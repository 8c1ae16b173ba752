# Faint scores for a target were invisible

- **Found by** a model testing jobs (`rbf-faint-target-arbitrary`).
- **Showed** as 0.08 of greedy, with scores under 3e-8.
- **Cause.** The search holds 1 - score in float32.
- **Fix.** If picks earn under 1e-5, the least distance is taken off all distances, which multiplies all scores alike, and the search runs again.
  Leaves and groups do the same. A row that is too light to matter does not count: at first, one of weight 1e-30 beside a candidate left 0.001 of greedy.
- **Test.** `tests/jobs/test_extremes.py`.
- **Cost.** A second search, for such jobs only.

# The random estimate tried too few subsets

- **Found by** a model testing jobs (`random-estimate-error`).
- **Showed** as an error of 3.5% of the weight at k = 2, where under 1% is promised.
- **Cause.** At most 32 subsets were tried, and they differ by up to 25%.
- **Fix.** The probes are shared out among 4,096 / k subsets, four times over, from a sample twice as large. The error on that case is 0.6%.
- **Test.** `tests/jobs/test_extremes.py`.
- **Cost.** 4,096 more sampled rows reach the last task.

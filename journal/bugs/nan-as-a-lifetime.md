# `--request-ttl nan` was accepted

- **Found by** a model writing the missing test of that option's limits. It has no script.
- **Showed** as a value that passed the option's range, as it did for `--job-ttl` and `--snapshot-ttl`.
- **Cause.** No comparison with NaN is true, so it is neither below nor above a range.
- **Fix.** The three options refuse it.
- **Test.** `tests/data/test_bounds.py`.
- **Cost.** None.

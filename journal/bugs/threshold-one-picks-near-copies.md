# A threshold of 1 counted rows that differ in their last bits

- **Found by** a model testing jobs (`threshold-one-picks-near-copies`).
- **Showed** as 0.05 of greedy.
- **Cause.** The search took squared distances up to 1e-13 as covered, and the exact pass does not.
- **Fix.** That floor is 2^-52, where float64 takes the cosine for 1.
- **Test.** `tests/jobs/test_extremes.py`.
- **Cost.** None.

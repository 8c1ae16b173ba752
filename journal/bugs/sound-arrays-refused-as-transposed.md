# Ordinary tall arrays were refused as transposed

- **Found by** a model testing the fixes to files (`sound-arrays-refused-as-transposed`). The fix of transposed-array-imported caused it.
- **Showed** for 2,048 x 512 pooled features, and 512 x 30 standardised ones.
- **Cause.** Correlated columns give the same sign in the rows' means.
- **Fix.** An array with more rows than columns gets only a note if its columns are few or a usual width, or if it has unit columns and no negative
  value.
- **Test.** `tests/client/readers/test_look_alikes.py`.
- **Cost.** A transposed array with fewer points than dimensions, and under 64 points or a multiple of 32, is read with that note unless its points
  have length 1.
- **Tried.** Nothing that failed.

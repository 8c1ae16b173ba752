# Ordinary tall arrays were refused as transposed

- **Found by** a model testing the fixes to files (`sound-arrays-refused-as-transposed`). The fix of transposed-array-imported caused it.
- **Showed** for 2,048 x 512 pooled features, and 512 x 30 standardised ones.
- **Cause.** Correlated columns give the same sign in the rows' means.
- **Fix.** An array with more rows than columns gets only a note if its columns are few or a usual width, or if it has unit columns and no negative
  value.
- **Test.** `tests/readers/test_look_alikes.py`.
- **Cost.** A transposed array with under 64 points or a multiple of 32 was then read with that note. It is now refused again if its rows are a model's width,
  such as 768, and its columns look like points: some values negative, lengths within a factor of 2, and not centred (`test_rare_inputs.py`).
- **Open.** Transposed points with no negative value, or each with a mean of 0, still get the note. They are the very arrays that pooled or standardised
  features make, so no test of the values can refuse one and read the other. An `.npy` holds nothing else: its order flag is set by any `.T`, also the one that puts the points in rows.
  The first has a test that is expected to fail.
- **Since.** The refusal now needs a model's width in rows and none in columns ([what-files-hold](../what-files-hold.md)).
- **Since 0.7.0.** The shape alone gives the note ([why](../guessing-only-to-refuse.md)).

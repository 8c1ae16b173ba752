# Transposed arrays were imported as other vectors

- **Found by** the review of the list of known bugs (`transposed-array-imported`).
- **Showed** as 768 rows of 2,000 values, with no doubt on stderr.
- **Cause.** The tests of means and lengths ran only for odd shapes.
- **Fix.** They run for any bare array of up to 4,096 rows, and refuse if that count is a usual width. Orthonormal columns, as of eigenvectors, pass.
  Centred vectors that are not of length 1 show no sign. Tall arrays that look like ordinary features only get a note
  ([sound-arrays-refused-as-transposed](sound-arrays-refused-as-transposed.md)).
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** A few hundred raw images may need `--vector-column '*'`.
- **Since.** Other counts than a model's width now get a note ([what-files-hold](../what-files-hold.md)).
- **Open, since it cannot be told.** The transpose of n points of d values is a valid array of d points of n values, and an `.npy` file holds nothing but shape and values. Over 4,096 points, any column or metadata file,
  and an existing collection each give it away, and are refused. For the rest only the values can speak. Whitened embeddings have the same distribution either way round. Points with no negative value,
  or with a mean of 0, are the very arrays that pooled or standardised features make, and refusing those was a bug of release 0.4.0. `tests/readers/test_rare_inputs.py` has the expected failure.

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

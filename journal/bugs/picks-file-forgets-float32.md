# Saved picks failed the filter that chose them

- **Found by** a tester (a model).
- **Showed** as picks of `score >= 0.7` that did not pass it when read from their Parquet file.
- **Cause.** A result's columns are float64, and did not say that they had been float32.
- **Fix.** Every column of a result carries its origin in its field, as the rows of a download do. That holds also when the picks are scored again for other columns, which built the table from names alone.
- **Test.** `tests/client/test_what_results_record.py`, `test_saved_picks_pass_the_filter_that_chose_them`.
- **Cost.** A few bytes of metadata. The columns are still float64, so other programs see 0.69999999.

# A tensor was read as one long vector if its column was named (fixed)

- **Found by** a tester (a model).
- **Showed** in Parquet and Arrow files with `--vector-column emb`, if the shape lay in a column beside it. Five vectors of 16 became one of 80. JSON, CSV and Python refused the same rows.
- **Cause.** Those readers sample only the named column, so the shapes were empty.
- **Fix.** The columns that may hold its shape are sampled too.
- **Test.** `test_a_shape_counts_for_a_column_that_is_named`.
- **Cost.** Flat pixels beside a column `shape` that fits them are refused in every format. Drop or rename that column.

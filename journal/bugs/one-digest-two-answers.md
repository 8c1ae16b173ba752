# One digest and request gave two answers

- **Found by** a model reproducing the admitted bugs.
- **Showed** as 300 rows passing `score >= 0.7` in a collection, and 200 in an import of its export that another tool had rewritten. Nothing in the
  results differed.
- **Cause.** Filters follow a column's origin, which no digest covers. An export widened float32 to float64, and kept the origin only in field
  metadata.
- **Fix.** A result lists the `origins` of the columns that its filters read, among what decides it. `export` writes float32 columns as float32. A
  file whose column is wrongly recorded as float32 is written again, wide. The export over HTTP cannot start again, so it stays wide.
- **Test.** In `tests/client/test_export.py`: `test_float32_columns_outlast_a_tool_that_drops_metadata` and the two after it.
- **Cost.** The type of such columns in exported files changes.
- **Tried.** Origins in the digest, on paper only: clients of 0.3.0 could not check new exports, and old exports would import to another digest.

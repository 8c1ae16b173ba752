# A float32 column without an origin passed other rows than DuckDB

- **Found by** a model reproducing the admitted bugs.
- **Showed** as `"at" > 1700000100` passing 935 rows of a float32 column that 0.1.0 had stored, where DuckDB and a new import pass 808.
- **Cause.** The second reading of a column with no origin looked only for fractions that are float32's rounding of the literal, never for whole
  numbers.
- **Fix.** If every value of such a column in the partition is exactly a float32, the whole condition is also decided in float32, and is refused if a
  row's answer differs. That covers comparisons of two columns too.
- **Test.** `test_whole_numbers_of_unknown_origin_may_have_been_float32`.
- **Cost.** One more cast and comparison for such columns. A float64 column whose values all fit float32 may now need `::double`.
- **Tried.** Nothing that failed.

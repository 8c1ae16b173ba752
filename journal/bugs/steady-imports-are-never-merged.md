# Steady small imports were never merged

- **Found by** a tester of limits (a model).
- **How it showed.** After 310 imports of 100 rows, 1 MB lay in 1,240 segments, and imports and jobs took three times as long as at first.
- **Cause.** Until a collection has been quiet for 15 s, the steward leaves its newest small segments to the seals, which fold them. An import's commit ends the quiet, and folds nothing.
- **Fix.** The steward leaves at most eight such segments. Seals never leave as many, since each that they spare is over twice the size of the next.
- **Test.** `test_segments_that_no_seal_folds_stay_few_too` in `tests/data/test_policies.py`, and `tests/data/test_steady_imports.py`.
- **Cost.** Small merges now run beside steady imports.

# Sparse JSON rows held up a coordinator for seconds

- **Found by** a model testing the fixes to requests (`sparse-json-inserts-stall-others`).
- **Showed** as another team's inserts taking 5 to 13 s.
- **Cause.** Every row was asked for every name, in Python.
- **Fix.** Only the values that were sent are converted, and Arrow spreads them over the rows.
- **Test.** `tests/rows/test_gate.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

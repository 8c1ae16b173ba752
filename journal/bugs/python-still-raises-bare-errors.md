# More Python calls raised errors that are not medoid's

- **Found by** a tester of the interfaces (a model).
- **Showed** with a polars or Arrow table as `attributes`, NumPy's values as `partitions` or an export's `columns`, `placement_key=None`, and a list as `given_where`.
- **Cause.** These options went around the step that makes the others plain.
- **Fix.** All are answered. Several filters in `given_where` must all hold, as in `where`.
- **Test.** `tests/client/test_ordinary_calls.py`.
- **Cost.** None.

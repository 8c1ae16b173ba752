# Two kinds of Arrow body got a 500

- **Found by** a model testing the guards (`arrow-bodies-give-500`).
- **Showed** as tracebacks for a decimal with a negative scale, and for a nested name that is not UTF-8.
- **Cause.** One cast caught too few of Arrow's errors, and only top-level names were read at the gate.
- **Fix.** Both are covered.
- **Test.** `tests/rows/test_gate.py` and `tests/operations/test_unfolding.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

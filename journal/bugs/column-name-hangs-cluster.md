# One long column name hung three nodes, or a coordinator

- **Found by** a model testing the guards (`column-name-hangs-cluster`).
- **Showed** as processes that spun for hours on a name of 12,000 dashes.
- **Cause.** A pattern for numbered columns backtracked cubically, before any length was checked.
- **Fix.** The gate checks the number, depth and length of all names first, and the pattern is linear.
- **Test.** `tests/rows/test_gate.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

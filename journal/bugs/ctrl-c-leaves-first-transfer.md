# Ctrl-C in a rerun left the first transfer running

- **Found by** a tester of imports (a model).
- **Showed** as "unfinished", while the nodes wrote every row.
- **Cause.** Only the second transfer was cancelled.
- **Fix.** A cancel ends all the transfers of that import, and those of the same request that have not begun one.
- **Test.** `tests/transfers/test_reruns.py`: `test_cancelling_either_run_stops_the_import`.
- **Cost.** None.

# A burst of old tickets made a coordinator answer 500 until it restarted

- **Found by** a model checking the use of libraries (`stale-tickets-wedge-quota`).
- **Showed** as "too many operations in txn request" for every team.
- **Cause.** All changed tallies went into one transaction, and old ones were dropped only after a success.
- **Fix.** Old tallies are dropped first, and one exchange carries at most 64.
- **Test.** `tests/data/test_meant.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

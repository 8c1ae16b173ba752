# A test's own steward waited for ever to seal

- **Found by** a run of `tests/data/test_restore_doubts.py` on a loaded machine, where one test hung for 15 minutes.
- **Cause.** `tests/data/stepping.py` took a lease of 2 s once. A seal waits for a new lease when one has run out, and nothing asked for one.
- **Fix.** The steward renews its lease, as a coordinator does. No assertion changed.

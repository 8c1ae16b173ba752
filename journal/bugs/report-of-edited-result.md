# A result that had lost rows was reported

- **Found by** a model testing the clients (`report-of-edited-result`).
- **Showed** as shares that summed to 200%.
- **Cause.** Only the sum of the gains was checked.
- **Fix.** A result's table carries a digest of its picks in order. Files of 0.3.0 have none, and are checked as before.
- **Test.** `tests/client/readers/test_kept.py`.
- **Cost.** None that was noticed.

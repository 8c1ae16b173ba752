# A restore that was interrupted at its end was refused when run again

- **Found by** a model testing the operator's tools (`finished-restore-says-refused`).
- **Showed** as "this one has been used", exit 2, and no word of what was left out.
- **Cause.** Only the request that had finished a restore got its answer, and each run is a new request.
- **Fix.** The answer is on record. A rerun gets it, marked as an earlier run's, until a row or a collection changes. After that the refusal carries it.
- **Test.** `tests/data/test_restore_guards.py`, on a lost answer.
- **Cost.** None.

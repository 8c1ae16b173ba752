# A long `--save-as` was taken for stuck

- **Found by** a tester of jobs on many machines (a model), by reading. It was shown in process, and not on a cluster.
- **Showed** as a refusal at the second of two brief troubles, if they came over 120 s apart while the answer was being stored.
- **Cause.** Only finished tasks counted as progress, so the second trouble passed for the first.
- **Fix.** Each stored part counts too.
- **Test.** `tests/coordinator/test_long_saves.py`.
- **Cost.** None.

# A stalled transfer imported everything after its rerun had ended

- **Found by** a tester of imports (a model).
- **Showed** as later writes undone, or as old rows in a new collection of the same name.
- **Cause.** A transfer began its import whenever it got there, in whichever collection then had the name.
- **Fix.** A beginning says which imports its command saw, and is answered with one of the same files that has been finished since. That holds for a client too. A transfer's last commit also stops earlier ones of the same request that have not begun, as they might list other files. A drop since its submission ends a transfer.
- **Test.** `tests/transfers/test_reruns.py`: `test_a_stalled_run_writes_nothing_once_its_rerun_has_ended`, `test_nor_does_a_stalled_client`.
- **Cost.** About 256 small records for each collection that has had so many imports.
- **Set aside.** Cancelling the first transfer when the second is submitted. Someone may be waiting for it.

# Abandoning in the middle of a restore blocked purges for good

- **Found by** a model testing the operator's tools (`abandon-during-restore-blocks-purges`).
- **Showed** as a restore that could be neither finished nor left, after `status` had offered `abandon`.
- **Cause.** Neither looked at the restore's record.
- **Fix.** `abandon` compares it, and `status` says to run the restore again. A catalog that 0.3.0 left in this state can finish its restore.
- **Test.** `tests/data/test_restore_guards.py`, and the rerun in `tests/data/test_restore_away.py`.
- **Cost.** None.

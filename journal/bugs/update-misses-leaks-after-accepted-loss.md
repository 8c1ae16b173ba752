# An update left out the entries that a loss had taken

- **Found by** a tester of the operator's tools (a model).
- **Showed** as an annotation with 0 of 100 leaks after `match --update`, and an export of leaked rows as clean ones.
- **Cause.** The annotation still claimed a verdict on every row up to its judged epoch.
- **Fix.** The transaction that takes its entries voids that claim from the next epoch on, so its earlier snapshots keep theirs. The verdicts of jobs that filtered by it are voided too.
- **Test.** `test_lost_entries_are_judged_again` in `tests/data/test_loss_consequences.py`.
- **Cost.** The next update judges every row, and so overwrites edits.

# A copy of a backup request that lost left a "saved" backup which nobody has

- **Found by** a developer (a model), when `test_copies_and_repeats_of_a_backup_that_fails_keep_one_backup` failed once on a loaded box. The first guess was an automatic backup, but none was due.
- **Cause.** An attempt wrote its entry in the ledger, and then its hold. If another copy won in between, the entry was removed. The hold then had none, as those of 0.1.0 have, and was adopted as saved and whole.
- **Fix.** The entry and the hold are one commit.
- **Test.** `test_a_copy_that_loses_while_it_writes_its_hold_leaves_no_backup`.
- **Cost.** None.

# After a restore, a lost write was acknowledged from its receipt

- **Found by** a tester (a model).
- **How it showed.** A loss was accepted, and a later backup restored. The lost write, sent again under its request ID, got 200 and stored nothing.
- **Cause.** A receipt was void if its revision was older than the loss. A restore keeps no revisions.
- **Fix.** A backup makes that comparison itself, and marks the older receipts in place of their digest. Later ones still answer a repeat.
- **Not chosen:** leaving them out. A repeat of a write that was not lost would then take effect twice.
- **Test.** `test_a_backup_after_a_loss_restores_what_was_left`.
- **Cost.** None. A backup that 0.5.0 made has no such marks.

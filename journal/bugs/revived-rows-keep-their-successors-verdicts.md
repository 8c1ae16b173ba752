# Rows that a loss brought back kept their successors' verdicts

- **Found by** a tester of annotations (a model).
- **Showed** as 10 leaks for a whole match's 100, after `accept-loss --keep-outdated`.
- **Cause.** A row's epoch was taken to say when it became current.
- **Fix.** A loss that may bring rows back first voids the verdicts of all the collection's annotations. One that only takes rows leaves them, since they are still right and voiding would cost their edits.
- **Test.** `test_rows_that_a_loss_brings_back_are_judged_again` in `tests/data/test_loss_consequences.py`.
- **Cost.** The next update judges every row.

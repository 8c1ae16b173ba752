# An import was acknowledged after its staged files had been lost

- **Found by** a tester of the operator's tools (a model).
- **Showed** as "imported 20,000 rows" and exit 0, after `status` had reported the loss.
- **Cause.** Every other write compares the record that blocks a collection after a loss. The commit did not.
- **Fix.** The commit refuses while its stage or its collection is blocked, and its transaction compares both.
- **Test.** `test_an_import_whose_staged_files_are_lost_is_not_finished` in `tests/data/test_commit_order.py`.
- **Cost.** One read and two compares for each commit.

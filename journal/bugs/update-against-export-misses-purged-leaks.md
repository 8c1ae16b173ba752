# An update against an export missed the leaks that a purge had erased

- **Found by** a reviewer of the known issues (a model).
- **Showed** as 20 leaks for a whole match's 30.
- **Cause.** The purge took entries, and the annotation still claimed to have judged their rows.
- **Fix.** The withdrawal marks the verdicts as thinned, in its own transaction. Rows with no entry are then judged again.
- **Test.** `tests/cluster/test_changes.py`: `test_entries_that_a_purge_of_the_set_took_are_judged_again`.
- **Cost.** Some reads are refused until an update. Entries that a user had deleted come back with it. See [the design](../what-has-changed.md).

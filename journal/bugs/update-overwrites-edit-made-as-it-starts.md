# An update overwrote the edits made as it started

- **Found by** a tester of the core (a model).
- **Showed** as 33 of 200 acknowledged edits gone.
- **Cause.** It took its snapshot on arrival, and its turn only when it ran.
- **Fix.** The turn comes first.
- **Test.** `tests/cluster/test_changes.py`: `test_an_edit_that_an_update_has_not_seen_outranks_it`.
- **Cost.** None. See [the design](../what-has-changed.md).

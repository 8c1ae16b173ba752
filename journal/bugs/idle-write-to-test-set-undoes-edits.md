# An idle write to the test set undid all edits

- **Found by** a tester of the core (a model).
- **Showed** as edits gone after the delete of an absent ID.
- **Cause.** The set's epoch stood in for "a purge has taken entries".
- **Fix.** Only the digest is compared, since a purge now says so itself.
- **Test.** `tests/cluster/test_changes.py`: `test_so_does_a_write_that_leaves_the_set_as_it_was`.
- **Cost.** None. See [the design](../what-has-changed.md).

# After an update against a copy, the first set's link never ended

- **Found by** a tester of the fixes to links (a model).
- **Showed** as 20 of 50 leaks of a later benchmark that were gone after a purge of the first test set.
- **Cause.** An update against the same rows kept the old link open, but its recipe named only the copy. A later update ends only the links that the last recipe names.
- **Fix.** The recipe of an update against the same rows takes over the last job's links, so they end together.
- **Test.** `test_the_links_to_a_set_and_its_copies_end_together`, in `tests/data/test_link_ends.py`.
- **Cost.** None.

# An update left rows with a representative that was gone

**Found by** a tester (a model), before the release.

**How it showed.** A row was deleted from both the collection and its verdicts. After `dedup --update` its copies were still dropped for it, so none of them was kept. The same followed if a representative's entry was edited to drop it.

**Cause.** The list of lost representatives was that of the entries whose rows had changed. A row with no entry was never on it.

**Fix.** The list is now what the word means: the representatives that entries name, less the rows that are still kept. The two meet by hash in the job that finds lapsed entries. That sends each kept ID once, and the list is shorter, since it has only rows that had copies.

**Test.** In tests/cluster/test_updates.py, `test_no_row_is_left_with_a_representative_whose_entry_was_edited`.

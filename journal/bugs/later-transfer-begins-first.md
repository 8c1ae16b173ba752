# Two ways in which a later import began before an earlier transfer

- **Found by** a tester of transfers (a model).
- **Showed** as corrections that were gone after every command had succeeded.
- **Causes.** An import [lets earlier transfers begin first](slow-examination-undoes-later-import.md). It did not wait for one with the same paths, though its metadata or columns differed.
  And it stopped waiting once the earlier one had a number, which that one could still give up to begin again.
- **Fix.** Only an import with the same metadata and columns counts as a rerun. A transfer holds later ones back until its turn has been checked.
- **Tests.** `tests/transfers/test_overlapping_runs.py`: `test_only_an_import_with_the_same_metadata_and_columns_is_a_rerun` and the one after it.
- **Cost.** One more write of the transfer's record.

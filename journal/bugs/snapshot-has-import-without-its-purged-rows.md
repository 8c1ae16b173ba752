# A snapshot held an import without the rows of a purge that it did not hold

- **Found by** a checker of recorded requests (a model).
- **Showed** as a snapshot whose size fitted no order of the import and the purge.
- **Cause.** The commit erased a purge's IDs from its stage, and then went ahead of that purge's delete.
- **Fix.** The commit erases only for the purges whose deletes are sealed. It goes ahead of the others whole, and they erase its rows as any others. Waiting for every accepted purge would have let a stream of purges starve a long commit.
- **Test.** `test_an_import_that_commits_ahead_of_a_purges_delete_is_whole` in `tests/data/test_commit_order.py`, which fixes the order.
- **Cost.** None.

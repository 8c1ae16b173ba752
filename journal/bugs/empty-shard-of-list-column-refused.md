# Shards were refused if a column of lists was empty in one

- **Found by** a model testing the fixes to files (`empty-shard-of-list-column-refused`). The fix of shard-loses-attribute caused it.
- **Showed** as a conflict of types.
- **Cause.** The empty shard's guessed type counted.
- **Fix.** Such a column is left out, as any column of lists is.
- **Test.** `tests/readers/test_look_alikes.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

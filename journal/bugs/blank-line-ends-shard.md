# A one-column CSV shard that ends in a blank line is refused where rows are numbered

- **Found by** a model testing the fixes to files, as a lead with no script. The fix of [missing-vector-still-shifts-rows](missing-vector-still-shifts-rows.md) caused it.
- **Shows** with `--from` and no IDs, if another file follows. A last file, a file with more columns, and `--id-from-path` are not affected.
- **Cause.** polars writes a missing vector as a blank line, so a shard whose last vector is missing has the same bytes. The two readings give all later rows other numbers.
- **Open.** No reader can tell them apart. The refusal names the row, and says to delete a line that is no row.
- **Considered.** Comparing the shards' lengths, but `array_split` makes the first ones a row longer. Asking whether every shard ends so, but so do batches that each lost
  their last vector. Either guess would give wrong IDs where there is now a refusal.
- **Test.** `tests/readers/test_rare_inputs.py`: one for the refusal, and one that is expected to fail.

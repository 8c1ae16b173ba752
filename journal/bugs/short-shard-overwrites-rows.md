# A short file that restarted its IDs replaced rows

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: a last shard of 3 rows, or a named file of under 1%, replaced rows with exit 0.
- **Cause.** Two thresholds guessed that these were corrections.
- **Fix.** Files that begin with the same IDs and have other vectors are refused at any length. Each file's first eight rows are always in the sample. See [followed tables](../followed-tables.md).
- **Test.** `test_a_short_last_shard_that_restarts_its_ids_is_refused_however_it_is_given`. Four older tests corrected just the first rows, and now correct others.
- **Cost.** A correction of just a file's first rows needs `--as-given`.

# Folders of weeks, and an annotation's splits, were refused

- **Found by** a tester of imports (a model). Both came with fixes to the readers, and were never released.
- **Showed** as "only 2 of the 52" for `week-1-of-52/` beside `week-2-of-52/`, "only 1 of the 2,024" for `top-10-of-2024/`, and "more than one set of values" for an annotation's `train.csv` beside `test.csv`. Release 0.5.0 read all three.
- **Cause.** [Counted folders](missing-shard-folder-unnoticed.md) took every "N of M" for a shard. Annotations took over all the rules for rows, also the one that keeps a test set out of a collection.
- **Fix.** A folder that names a rank, a day, a week, a month or a year counts nothing. Splits of an annotation are one set, since each entry finds its row by ID. Splits with the same IDs are still refused.
- **Considered.** The same exemption for files' names. Release 0.5.0 refuses a missing `day-2-of-3.parquet`, and reading on would lose rows that it guards.
- **Tests.** `test_folders_that_count_no_shards_are_read` and `test_the_splits_of_a_folder_annotate_their_own_rows`.
- **Cost.** A missing folder `day-2-of-3` goes unnoticed, as in 0.5.0.

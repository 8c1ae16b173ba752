# An update kept a new row beside a better copy

- **Found by** a tester of updates (a model).
- **Showed** as 52 of 100 new rows kept beside an exact kept copy with a higher `--prefer` value, after seven weeks of ever better copies.
- **Cause.** Each new row took its four nearest kept rows, and only then were those of a lower rank dropped.
- **Fix.** A region sorts its kept rows by rank, so each new row may have a head of that list. The heads are cut into shared runs, at the median of their ends, and each run is searched for its nearest row.
  No pair is compared twice.
- **The same mistake elsewhere.** `Finder.nearest` cut its list by rounded distances, and only then applied the exact threshold. With a threshold finer than the rounding, a row's only copy could lie behind rows that were none.
  A row whose listed neighbours are all in doubt and all fail is now measured exactly. Whole dedups use this too.
- **Tests.** `test_a_new_row_meets_the_kept_copy_that_outranks_it_among_any_number` in `tests/cluster/test_updates.py`.
  `test_a_copy_is_found_behind_rows_that_only_seem_nearer` and `test_each_point_finds_a_copy_among_the_sites_that_it_may_have` in `tests/jobs/test_dedup.py`.
- **Cost.** More and smaller searches in an update with `--prefer`, of fewer pairs in all. It was not timed.

# A pooled job with a large merge capacity ended in an internal error

*This bug was fixed while pools were still [shelved](../shelved-work.md).*

- **Showed** as `internal error: AssertionError()`, for k = 20 of 1,030,000 rows of 16 values in 700 partitions, with `merge_capacity` at 2,000,000. It was never released.
- **Found by** a model testing under faults with lowered thresholds (`--rare`, seeds 22104 and 22107), and then reproduced with the real ones.
- **Cause.** Pools begin where a root no longer takes all rows, at a million at most. They borrowed the budget of a group's leaves, which is None if the capacity holds the whole group.
  The two limits differ only for a capacity above the default and fewer than 20 dimensions.
- **Fix.** Pools ask for the budget itself, without that question.
- **Test.** `test_pools_work_if_the_capacity_would_hold_more_rows_than_a_root_takes_whole` in `tests/tree/test_pools.py`.

# Sound rows between two lost segments were dropped

- **Found by** a tester (a model).
- **How it showed.** An old segment was lost together with the tail, and 206 of the 2,400 rows of a sound write between them were deleted. With two lost segments of the tail, rows went whose last version lay between them.
- **Cause.** A tablet had one doubt for all its lost segments: the epoch of the newest, with the fingerprints of all, or with none.
- **Fix.** Each lost segment is [replaced by its own tombstones](lost-segment-takes-sound-rows.md), worked out from the segments under it alone.
  The proof by counts, which segments of 0.5.0 still need, now holds for any set of tablets, so a lost tail no longer spoils it.
- **Tests.** `test_a_segment_of_release_5_that_is_lost_with_the_tail_takes_no_other_rows` and `test_rows_between_two_lost_segments_of_the_tail_stay`.
- **Cost.** One small seal for each lost segment that outdated rows, where there was one for each tablet.

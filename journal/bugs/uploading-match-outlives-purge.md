# A match that is still being sent its rows outlives a purge

- **Found by** a tester of the fixes (a model).
- **Showed** as a purged ID in the answer and the saved annotation of a match against an export. The job was submitted before the purge, and the piece with the ID came after it.
- **Cause.** A purge searches only the pieces that have come (`steward/orphans.py`), and its list of IDs is gone once it is done.
- **Not fixed.** Two fixes were thought through, and neither was built, for lack of time to test them.
  Erasing every job that lacks a piece would refuse matches that never had the ID.
  Waiting for the pieces, through `Reach.unsearched_jobs`, looks right: a job gives up after 120 s with no new piece. But the client takes a dry run's `waits_for_jobs` for an outage,
  and `test_a_purge_ends_a_running_match_that_has_its_rows_from_an_export` has a purge end beside such a job, so both must change with it.
- **Test.** `test_so_it_does_if_the_id_is_in_a_piece_that_is_yet_to_come` in tests/data/test_purge_nearest.py is expected to fail.
- **Closed** in 0.7.0: the purge waits for the job, and searches again. See [purges-wait-for-earlier-work.md](../purges-wait-for-earlier-work.md). That test now passes.

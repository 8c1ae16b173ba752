# The purge of a dropped annotation missed the results that had read it

- **Found by** a tester of purges and backups (a model).
- **Showed** as a result that served a purged entry's value. Results from before 0.5.0 on a dropped collection were missed in the same way.
- **Cause.** The search for such results went by a job's `sources`, which never had its annotations, and which older jobs lack.
- **Fix.** What a job read is in its record anyway. The owner comes from `data/lineage.py`, which lists each collection of a name with the revisions of its creation and its drop.
  So stored jobs need no migration, and another team's namesake does not reach them.
- **Test.** `tests/data/test_purge_lineage.py`: `test_the_purge_of_a_dropped_annotation_reaches_the_results_that_read_it` and `test_a_result_that_records_no_sources_is_reached_by_its_owners_purge_alone`.
- **Cost.** The search reads the records of drops. Up to 0.4.0 those had no owner, so any purge of that name searches such a collection's results.

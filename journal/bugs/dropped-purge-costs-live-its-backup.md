# A purge of a dropped collection kept its live namesake out of a restore

- **Found by** a tester of the fixes to purges (a model).
- **Showed** as a released backup that was refused.
- **Cause.** `is_unmended` went by the mark for the name, which stood for every collection that has had it.
- **Fix.** The key of that mark ends with the uids that the purge spared, by the rule of [dropped-purge-erases-live-results](dropped-purge-erases-live-results.md).
  Restores, downloads and the search for missed purges all read it through `NameMarks`. An annotation of the dropped collection is still refused, since it may have the purged entries.
- **Test.** `test_a_released_backup_restores_a_later_namesake_and_not_what_was_purged` in `tests/data/test_purge_successors.py`.
- **Cost.** One more key for each spared collection. Until an upgrade from 0.5.0 is finished the plain mark is written, since that release would not see the other.

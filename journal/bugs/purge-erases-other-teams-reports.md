# A purge erased the reports of another team's namesake

- **Found by** a tester of purges and backups (a model).
- **Showed** as ten bad rows that left a team's transfer when another team purged its dropped collection of that name.
- **Cause.** Reports were deleted by the name alone.
- **Fix.** A transfer belongs to the collection that had the name at the revision of its submission.
- **Test.** `tests/data/test_purge_lineage.py`: `test_a_purge_spares_the_reports_of_another_teams_namesake`.
- **Cost.** None beyond [that of the search](export-error-keeps-purged-entry.md).

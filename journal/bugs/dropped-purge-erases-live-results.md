# A purge of a dropped collection erased its live namesake's results

- **Found by** a tester of the fixes to purges (a model).
- **Showed** for a match against its export, and a job whose annotation was dropped since.
- **Cause.** Five places each decided which collections a purge means, and four went by name and owner alone. So the live one also lost its lists of bad rows,
  a download of a deleted snapshot, and the entries that a match against its export had saved.
  A namesake that was made while an ordinary purge was unfinished lost the same, and its annotations' entries too.
- **Fix.** `Lineage.aim_of` is the one rule: a purge means its own collection and the namesakes that were dropped before it was asked for.
  A job's sources, an export's files and a saved or imported answer now carry the uid of the collection whose IDs they hold. What has no uid, or has two, is spared by no purge of that name.
- **The other direction.** An imported answer was linked to the last collection of the name, even if the export was of a dropped one. `--dropped` then left its entries. The uid ends that too.
- **Test.** `tests/data/test_purge_successors.py`.
- **Cost.** 19 bytes for each source of a job. Release 0.5.0 ignores them.

# After a restore, a late plain request could change a new collection of a lost one's name

- **Found by** the project's own expected failure.
- **Showed** as a plain `DELETE`, sent before the catalog was lost, that dropped a collection which was created after the restore.
- **Cause.** A request with only a name is refused if an earlier collection may have had it. A collection that was created after the last backup is in no record.
- **Fix.** A restore leaves a record that is leased for one request window. While it is there, every collection that is newer counts as one whose name was used.
- **Not chosen.** Writing each new name to the recovery location is exact. But creating a collection would then fail whenever the location does, and a cluster with none would keep the bug.
- **Test.** `tests/data/test_after_restore.py`.
- **Cost.** For an hour after a restore, a program that sends neither `Medoid-Collection` nor `Medoid-Request` gets 412 for changes to collections that it has just created. The message names the header.
  Restored collections and the clients are not affected. A request that is more than a window late is not caught.

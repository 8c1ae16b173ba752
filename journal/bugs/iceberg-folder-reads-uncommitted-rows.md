# An Iceberg table's folder gave rows that were never committed (fixed)

- **Found by** a tester, from the author's own doubt.
- **Showed** with PyIceberg's SQL catalog, when a delete was interrupted between writing its metadata and its commit. The table still had 5 rows, and its folder gave 1. An import would have deleted the other 4.
  A reader that comes during any commit meets the same state.
- **Cause.** The file with the highest number was taken. The folder is the same, byte for byte, whether or not the catalog took that file, so no rule about the folder can be right.
- **Options.** A note was all there was, and is no fix. Asking a catalog of PyIceberg's settings means guessing the table's name from its folder, and the nodes have no such settings. That was not built. A path that names a catalog and a table would be the way to have one command for every week.
- **Fix.** A folder is read only if its metadata is named `vN.metadata.json`, where that name is the commit, or if a snapshot's ID is given, or with `--as-given`. Otherwise the refusal names the newest file.
- **Cost.** A table with a catalog needs its metadata's path, or Python.
- **Test.** `test_icebergs_metadata_that_was_never_committed_is_not_taken_for_the_table`. The other tests' tables now have the names of a table with no catalog.

# A purge misses three places (open)

- **Found by** a model listing the promises (H7 and H8 in [promises-settled.md](../promises-settled.md)). It has no script.
- **Shows** as a finished purge with the row in a backup's dropped collection of the same name, or its ID in the `exclude` list of a job on an earlier snapshot;
  and as a row that a stream sends after the purge has retired its snapshot. In one run that waited for the purge to finish, which took 40 s, the row was not sent.
- **Cause.** A purge goes by the collection's uid, and erases only jobs on snapshots that held the row. A stream reads on while its files are there.
- **Tests.** `tests/data/test_open_bugs.py`: the three named `test_a_purge_...`, expected to fail.
- **Tried.** No fix. `test_a_download_outlasts_its_snapshot` asks for such a stream to end whole, and would have to change with one.

# Two runs on a growing folder lost the new file's corrections

- **Found by** a tester of imports (a model).
- **Showed** when a folder gained a file of corrections, and the command was run again while its first transfer still wrote. Both succeeded, the corrections were gone, and their file was known from then on.
- **Cause.** Runs were tied together only if they had the same files. The first run wrote over the corrections, and the second's own copy of the first file ranks below them, so it changed nothing.
- **Fix, in part.** A transfer that finds another plan than an earlier, begun transfer of the same command waits for that one to end, and then examines the files again.
- **Still open.** Nothing waits if a client reads for either run, if the commands differ, if the first has not yet reported its beginning, or before the upgrade is finished.
- **Considered.** A beginning could mark the earlier import as overtaken, which fences every kind of writer. But if the later run then fails on a bad file, the earlier one can only start over, above later writes and purges. A whole fix needs a fence that can be lifted.
- **Tests.** `tests/transfers/test_overlapping_runs.py`, where the clients' case is an expected failure.
  The tester's script now stops with "the runs did not overlap", since the second passes over the first file. The test here holds the first run until the second has started, and checks every row.
- **Cost.** The second transfer waits for the first, and examines its files twice.

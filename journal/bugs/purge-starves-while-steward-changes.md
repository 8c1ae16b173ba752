# No file was deleted while the steward kept changing

**Found by** a tester (a model).

**How it showed.** Each of three coordinators stalled for 4 s in turn, one every 9 s. A purge never ended, and its rows stayed on every disk.

**Cause.** The 30 s for which an unlisted file stays were counted in the steward's memory, and each new steward began again.

**Fix.** The steward notes digests of the oldest 20,000 unlisted files in the catalog, with the cluster's clock. A grace is handed on only once the floor has passed the file's first sight. Until then the file could be listed and replaced again while nobody looks, and a backup that had read it would lose its grace. For such a file only the first sight is handed on.

**A wrong guess.** The first draft of the test expected the deletion 30 s after the second steward's round, though the floor had not yet passed the first sight then. Its ticks were corrected.

**Test.** tests/data/test_duties.py.

**Cost.** One more key, of at most about 220 KB, is written at most every 2 s. A change of steward in a file's first 10 s still begins its grace again, but no later one does.

**Still open.** The files that a purge watches are also in memory. A new steward suspects all the present garbage that could hold the rows. So with constant new garbage and constant changes, the rows leave the disks but the purge is not reported as done. The design: nodes report their copies' stamps, and only a file with a stamp up to the purge's `at` is a suspect. tests/data/test_purge_pace.py shows it.

# No file was deleted while the steward kept changing

**Found by** a tester (a model).

**How it showed.** Each of three coordinators stalled for 4 s in turn, one every 9 s. A purge never ended, and its rows stayed on every disk.

**Cause.** The 30 s for which an unlisted file stays were counted in the steward's memory, and each new steward began again.

**Fix.** The steward notes digests of the oldest 20,000 unlisted files in the catalog, with the cluster's clock. A grace is handed on only once the floor has passed the file's first sight. Until then the file could be listed and replaced again while nobody looks, and a backup that had read it would lose its grace. For such a file only the first sight is handed on.

**A wrong guess.** The first draft of the test expected the deletion 30 s after the second steward's round, though the floor had not yet passed the first sight then. Its ticks were corrected.

**Test.** tests/data/test_duties.py.

**Cost.** One more key, of at most about 220 KB, is written at most every 2 s. A change of steward in a file's first 10 s still begins its grace again, but no later one does.

**The second half.** The files that a purge watches were also in memory, and a new steward suspected all the present garbage. With constant new garbage and constant changes,
the rows left the disks but the purge was never reported as done. Its record now has a short digest of each file that it waits for, and the nodes that were away. A new steward suspects only those files,
and everything on those nodes. The note says nothing once the purge has replaced another file, or the cluster's disks have changed. tests/data/test_purge_pace.py shows it.

**A first attempt was wrong.** It kept the note when a lost catalog was abandoned, so the purge was done before that one's files had gone. A test in tests/data/test_purge_lost_files.py caught it.
A steward's memory had always had the same fault, which that test missed because each of its steps is a new steward's. Both now start again when a catalog is abandoned.

**An option that lost.** Nodes could report their copies' stamps. But repair gives a later stamp to a copy of a file that a backup keeps, so that copy would be missed.

**Its cost.** Up to 11 KB in a purge's record. Nothing is noted while over 2,000 files are left, or over 200 nodes are away.

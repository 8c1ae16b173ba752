# A backup's lost list of files hung every purge (partly open)

**Found by** a tester (a model).

**How it showed.** The three machines with a backup's hold were removed. A purge never returned and retired no snapshot. Neither it nor `status` named the backup.

**Cause.** Reading the holds fails as a whole if one cannot be read, and a purge did that first.

**Fix.** The failure now carries the backup's name, which `status` and the purge show. The purge retires the snapshots and erases the results meanwhile, as it does beside a partition that is out of reach.

**Test.** tests/data/test_duties.py.

**The second fix.** A purge beside a backup needs a recovery location, and that has a copy of every hold and mend. The steward now writes one that is out of reach to the nodes again, from that copy.
It also looks with no purge, since no file is deleted meanwhile. tests/data/test_purge_pace.py shows it.

**Still open.** If the location has lost its copy too, no file is rewritten or deleted until the hold is back or released, and the command waits where it should exit 3.
Treating it as an unsearched backup is not enough: annotations are searched only while a purge is `erasing`, so entries that only that backup has would stay if the hold came back later.
The purge would have to note such backups, and search their annotations alone afterwards. A test in the same file is expected to fail.

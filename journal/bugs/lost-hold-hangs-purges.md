# A backup's lost list of files hung every purge (partly open)

**Found by** a tester (a model).

**How it showed.** The three machines with a backup's hold were removed. A purge never returned and retired no snapshot. Neither it nor `status` named the backup.

**Cause.** Reading the holds fails as a whole if one cannot be read, and a purge did that first.

**Fix.** The failure now carries the backup's name, which `status` and the purge show. The purge retires the snapshots and erases the results meanwhile, as it does beside a partition that is out of reach.

**Test.** tests/data/test_duties.py.

**Still open.** No file is rewritten or deleted until the hold is back or released, and the command waits where it should exit 3. The design: read the hold from the recovery location, and failing that treat it as an unsearched backup that keeps every file with an earlier stamp. tests/data/test_purge_pace.py shows it.

# An update that changed no entry made an earlier snapshot of the annotation unusable

**Found by** a tester (a model), before the release.

**How it showed.** A row that was no leak was deleted, and the match updated. `select rows@v1 --with leaks@v1` was then refused, as if that row had never been judged.

**Cause.** Such an update makes no epoch of the annotation, and each epoch had one judged snapshot: the last.

**Fix.** An epoch has all the judged snapshots at which its entries were right, and a job runs if any of them fits. An earlier one is remembered while the parent has a snapshot at that epoch.

**Test.** In tests/cluster/test_updates.py, `test_updates_that_change_no_entry_leave_earlier_snapshots_usable`.

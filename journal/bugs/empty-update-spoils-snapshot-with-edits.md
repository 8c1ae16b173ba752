# An update of nothing spoiled an edited snapshot

- **Found by** a tester of updates and annotations (a model).
- **Showed** as a job on two named snapshots that was refused for good.
- **Cause.** The update took the present epoch as its first, and after an edit the earlier job no longer had that epoch.
- **Fix.** A commit that makes no epoch carries the earlier jobs over to it.
- **Test.** `tests/cluster/test_changes.py`: `test_an_update_of_nothing_leaves_an_edited_snapshot_usable`.
- **Cost.** None. See [the design](../what-has-changed.md).

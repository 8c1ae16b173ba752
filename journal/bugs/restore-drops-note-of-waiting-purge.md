# After a restore, `status` no longer notes a purge that waits for an absent node

- **Found by** a model testing the operator's tools (`restore-drops-note-of-waiting-purge`).
- **Showed** as no note while that node's disk still had the rows. No row came back.
- **Cause.** Such a purge has deleted its list of IDs, and a restore knows purges only by their lists.
- **Fix.** The roll has the records of such purges, without their IDs, and a restore enters them again.
- **Test.** `tests/data/test_restore_away.py`: `test_a_purge_that_waits_only_for_a_node_still_does_after_restores`.

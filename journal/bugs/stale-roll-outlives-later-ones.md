# A restore went on unasked while three silent machines hid a purge

- **Found by** a model checking the argument in [old-disk-undoes-purge.md](old-disk-undoes-purge.md#what-can-be-known). It has no script.
- **Showed** as a restore that exited 0 with a purged row back, though no disk was an old image.
- **Cause.** One node was down while three machines joined, and kept a roll that named none of them. The purge's roll went to the new three, and garbage collection took
  the roll that named them off the other old nodes. With the new three late, the old roll was the latest in sight, and none of its nodes was missing.
- **Fix.** No roll is deleted while any member is silent. So a disk that had word of later nodes keeps it for as long as an earlier roll may be about.
- **Test.** `tests/data/test_restore_no_location.py`: `test_a_restore_is_refused_while_only_silent_new_machines_know_of_a_purge`.
- **Cost.** Rolls pile up, a few for each purge and backup, until the node is back or removed.

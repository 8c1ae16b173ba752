# A damaged file in the recovery location brought a purged row back, and purged another

- **Found by** a model testing restores, which changed one byte of a purge's list in the location.
- **Showed** as a restore that exited 0, served the purged row, and erased the row whose ID the changed byte spelled. A roll or a hold that was cut short gave "internal error", also with `--skip-lost`.
- **Cause.** The nodes' files have digests, but the location held only their bare content. A restore preferred that to the sound copies on the nodes.
- **Fix.** Rolls and copies have the nodes' container. A damaged copy is read from the nodes. A damaged roll refuses the restore by name, and an earlier one is never followed in its place.
  A file in `rolls/` with any other name, such as a file manager leaves, is passed over.
- **Not chosen.** Reading the roll back every 20 s, to mend it. It names every node, and the next hourly backup writes a new one anyway.
- **Test.** `tests/data/test_restore_locations.py`: `test_damaged_copies_in_the_location_are_read_from_the_nodes` and `test_a_restore_is_refused_if_the_roll_in_the_location_is_damaged`.

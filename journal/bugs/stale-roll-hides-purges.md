# A roll of another history hid every later purge

- **Found by** a model testing restores, from reading how rolls are named.
- **Showed** as an acknowledged purge whose row was back after a restore that exited 0.
- **Cause.** Rolls sort by the cluster's clock, and the last one wins. A restore with `--skip-lost` and no location, from old disks, can set the clock behind the location's last roll.
  Once the cluster had the location again it deleted only the rolls that sorted before its own, so the stale one stayed the last.
- **Fix.** A coordinator deletes every roll that it listed before it read the catalog. None of those can be a later one of its own catalog.
- **Test.** `tests/data/test_restore_locations.py`: `test_a_roll_of_another_history_does_not_hide_later_purges`, which plants such a roll.

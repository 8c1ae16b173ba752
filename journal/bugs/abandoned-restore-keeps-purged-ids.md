# A restore that was never finished left a purge's IDs on the nodes

- **Found by** a model testing restores, which cut one short, emptied etcd again, and restored once more. That is also the only way to change one's mind about the backup.
- **Showed** as the IDs of a finished purge on three nodes, for good. If the backup lacked the purge's delete, the purge instead waited for a catalog that the operator had never heard of, and no backup was made until that was abandoned.
- **Cause.** A restore writes the purges' lists under the empty catalog's name. Only the roll at its end said that this name belongs to the restored catalog.
- **Fix.** Before its first file, a restore writes a roll to the nodes that says only that. Its moment is zero, so it is never followed, and the next restore already collects such names from every roll.
- **Not chosen.** Only a record in the recovery location. A cluster with none would keep the bug.
- **Test.** `tests/data/test_restore_locations.py`: `test_what_a_restore_wrote_before_its_catalog_was_lost_too_is_erased`.
- **Later.** The second restore missed the name if every machine with that roll was away, so the location has it too (`test_the_location_names_a_restore_that_was_cut_short_if_no_node_does`).
  With no location a restore needs every machine.

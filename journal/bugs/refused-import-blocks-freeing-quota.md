# Deleting rows freed nothing beside a refused import

**Found by** a tester of limits and quotas (a model).

**How it showed.** An import met its quota. The team deleted 124,000 of 125,000 older rows, as the message says, and the import was still refused.

**Cause.** No old version was dropped while an import was unfinished, since a late part loses to a higher one only by that one's stored versions.

**Fix.** Only the import's own versions rank its parts, and only their keys. A pruning is told the unfinished imports, and leaves a tombstone in place of each version of theirs that it drops. Keeping those versions whole was the first idea, but then deleting the import's own rows would free nothing. Merges resume once no part has come for 20 s. That time only saves work: the order holds whenever a pruning runs.

**Test.** `test_rows_that_are_deleted_beside_a_stopped_import_are_freed` in tests/data/test_room.py.

**Cost, and what is left.** A paused import's tablets may be cut and merged. Nodes of 0.5.0 would drop the tombstones, so this begins when the upgrade is finished.

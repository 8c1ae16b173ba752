# Deleting rows and their only snapshot never freed the room

- **Found by** a model testing storage (`deleted-rows-never-freed`).
- **Showed** as 42 MB a copy for two live rows, for good.
- **Cause.** A partition was pruned again only once half of the snapshots that it had spared were gone.
- **Fix.** In a quiet collection any one of them is enough, if an eighth of the versions are dead. Tombstones no longer double the room.
- **Test.** `tests/data/test_room.py`.
- **Cost.** A quiet collection with many dead versions is rewritten after each older snapshot goes, at the merges' rate.
- **Tried.** Nothing that failed.

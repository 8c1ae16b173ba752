# A plain delete never freed its rows' room

- **Found by** a model testing the fixes to storage (`deletes-never-free-room`). Tombstones without vectors caused it.
- **Showed** as 180 MiB counted for 1,000 of 20,000 rows, for good.
- **Cause.** The tombstones' segment was now small, so a pruning left it to the seals, freed nothing, and recorded all dead versions as needed.
- **Fix.** A pruning takes the small segments too if it would free too little without them, and records only the versions that it could judge.
- **Test.** `tests/data/test_room.py`.
- **Cost.** Such a merge can lose to a seal of the same partition, and is then made again.
- **Tried.** Nothing that failed.

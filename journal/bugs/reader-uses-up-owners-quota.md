# A reader's jobs used up the owner's quota

- **Found by** a model testing the guards (`reader-uses-up-owners-quota`).
- **Showed** as 413 for an owner with 30 nearly equal snapshots, after nine jobs of a reader.
- **Cause.** Dead versions were shared out by the number of snapshots.
- **Fix.** Heads and snapshots note how many rows have ever died. A snapshot is charged at most the rows that died before the next one, and the owner
  only for what its own snapshots may keep. Tombstones count as no rows.
- **Test.** `tests/data/test_room.py`.
- **Cost.** None. The count is a bound: where the same few rows are rewritten again and again, the owner may pay for up to one copy of the rows for
  each of its own snapshots.
- **Tried.** Nothing that failed.

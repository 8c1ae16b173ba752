# A reader's jobs used up the owner's quota

- **Found by** a model testing the guards (`reader-uses-up-owners-quota`), and one testing the first fix (`reader-still-uses-owners-quota`).
- **Showed** as 413 for an owner with 30 nearly equal snapshots, after nine jobs of a reader.
- **Cause.** Dead versions were shared out by the number of snapshots.
- **Fix.** Heads and snapshots note how many rows have ever died. Another team's snapshot is charged the rows that died before the next snapshot, but
  no more than were written since the owner's last. Tombstones count as no rows.
- **Test.** `tests/data/test_room.py`.
- **Cost.** None. The count is a bound, so a reader may pay for rows that the owner keeps too.
- **Tried.** Charging the owner first, for as many deaths as its snapshot has rows. Where the same few rows were rewritten, the owner then paid for
  the readers' versions.

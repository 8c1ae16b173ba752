# Acknowledged rows could never be sealed

**Found by** a tester of limits and quotas (a model).

**How it showed.** Three machines had 200 MB free each. An insert of 106 MB was acknowledged, and no snapshot could be taken afterwards. On a busy box the case passes even without the fix, probably because the first batches are sealed for their age while the rest arrive.

**Cause.** An epoch is on the disks twice until it is published, and its size took no notice of the free room. A seal that failed was tried again with the same batches.

**Fix.** Three rules, since each alone leaves a gap.

- A node takes a batch only if three times its largest batch stays free. So an epoch of one batch fits.
- An epoch takes at most an eighth of the room that the steward last counted. A half would not do: that count may be from before the writes, which the quota lets take four fifths.
- The sum of all disks says little of the fullest. So a seal that finds no room takes a quarter as much, until the backlog is gone or a minute has passed. At first only the backlog's end lifted that, which under steady writes might never come. Alone this would be slow, as the failed seal's segments fill the disks for half a minute.

Small epochs make many segments, whose merges would take the room next. So those give way to waiting batches ([merges-and-room.md](../merges-and-room.md)).

**Test.** tests/data/test_room_to_seal.py.

**Cost, and what is left.** A seal of several batches reads one more key. Nearly full disks get smaller segments, and refuse a batch of over a quarter of their free room. A waiting batch counts by its file once the steward has seen it, which is 24 bytes a row less than its segments.

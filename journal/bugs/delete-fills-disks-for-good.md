# A team within its quota filled three disks for good

- **Found by** a tester of failing disks (a model).
- **How it showed.** Four machines had disks of 300 MB. One team loaded a collection of one tablet until its quota refused. Three disks were then in their reserve, and the fourth was empty.
  No team could insert or delete. Where the first delete still got in, the merge that would free half of the room never fitted. Only a drop helped.
- **Causes.** There were four.
  1. The quota counted the sum of all disks, though room on a single machine can hold no write.
  2. Room was freed only by rewriting a whole tablet. So even with three equal disks, a team at its quota had to delete most of a large tablet to get anything back.
  3. A disk at its reserve refused batches of deletes like any others.
  4. The merge that did not fit was tried every 30 s, and left a useless copy on the one disk with room.
- **Fix.**
  1. For quotas, one machine's free room counts for no more than that of all the others together.
  2. Where a pruning does not fit, the steward *thins* the tablet. A node says from the keys how much of each segment is hidden, and single segments are rewritten without those rows, the smallest need first.
     Tombstones stay, since they may hide older rows. A step leaves as much free as it takes, or else runs alone, after earlier steps have given their room back.
     So that every segment can be rewritten, tidying makes none larger than the reserve or an eighth of the disk's room, whichever is more. It merges a smaller tier, and tablets that cannot be joined are merged one by one.
  3. A batch of deletes may use half of the reserve.
  4. A merge starts only if two nodes really have the room. A disk does not begin a file that cannot fit, and the copies of a build that found no room are deleted at once.
- **Not chosen.** Keeping room for a whole tablet back from the quota would refuse imports that fit today. Counting only room for three copies would turn one disk that another program has filled into a 413 for everybody, where writes now go on with two.
  Cutting the tablet does not help, since the old file goes only after its last part.
- **Tests.** `tests/data/test_small_disks.py`, `test_deletes_may_have_half_of_the_reserve`, and the model of `tests/storage/test_versions.py`, which now thins too.
- **Cost.** Quotas are lower where one machine has most of the free room. A tablet that is large for its disks stays in more segments, and keeps its tombstones until a whole pruning fits.
  Nodes have two new calls, which are used once the upgrade from 0.5.0 is finished. No stored format changes.
- **What is left.** The unit is a segment. If what remains of one is larger than the free room and the reserve, it waits for more deletes or another machine. Release 0.5.0 may have made such a segment, and so may a pruning or a cut while the disk was emptier.

# An etcd member that was only away copied the leader's damage

- **Found by** a model testing the fix of `etcd-copies-damage` (`returning-member-copies-damage`).
- **Showed** as one flipped bit on all three members, and a collection that could no longer be read.
- **Cause.** Raft sends the leader's database to any member that lags past the start of its log, and only learners were vetted. The copy then outvoted the sound member,
  which erased its disk.
- **Fix.** A member that starts over 5,000 entries behind rejoins as a learner. For a pause or a cut, the keeper notices that the database's file is another one, notes that
  on its disk and in its stance, and compares the other two. If they differ, it becomes a learner. No member gives up its disk on the word of such a copy.
- **Also** (`vetting-misses-damaged-history`, same finder): with the bit in the leader's record of a deletion, the other two agreed, and a learner got its vote with the deleted
  record back. It now compares its own copy too, and copies the other member if that differs. It is no witness until the other two files have one hash.
- **Tests.** `tests/faults/test_catalog_damage.py`, the last two.
- **Cost.** A defragmented file looked the same, until `defragmented-member-gives-up-disk`. A member that was long away is a learner for a while.
- **Limit.** After a pause or a cut, the copy votes for as long as that comparison takes. Meanwhile it can confirm a damaged key or revision, though not a damaged value.
- **Not chosen.** Looking for impossible records before giving up a disk. It misses a bit that makes another possible revision, and leaves two damaged members in place.

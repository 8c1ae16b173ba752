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
- **Not chosen.** Looking for impossible records before giving up a disk. It misses a bit that makes another possible revision, and leaves two damaged members in place.

## The moments before the comparison

After a pause or a cut, the copy voted for as long as that comparison took, and could confirm a damaged key or revision meanwhile. That had only been read from the code.
With the keepers' comparisons held up, it shows every time: the leader and its copy both give a record another revision of creation, and a coordinator believed them.

- **Fix.** A coordinator knows which members have answered it within the last second. Those cannot have lagged by 5,000 entries. For any other it asks the keeper, which looks at the
  database's file just then. While one of the two that agree may be a copy, the third is asked too, and must not contradict them.
- **Cost.** One call to a keeper whenever a coordinator turns to another member, and none while it stays with the same two.
- **What is left.** If the third member gives no answer at all, the two are believed. That takes three faults at once: damage, a long pause, and a member that is down.
  Refusing there would stop a cluster with no damage whenever one member returned while another was away.
- **Not chosen.** Asking all three members every time, which adds half to etcd's reads. Having the keeper stop a member that it has seen cut off, which does nothing for a pause,
  since both wake together.
- **Test.** `test_a_voters_fresh_copy_confirms_no_damage`. My first version paused all three keepers to hold the moment still, and hung once in two runs. I did not find out why;
  my guess is the pipe for etcd's log, which a paused keeper does not empty.

# A purge starves while its ID is rewritten

- **Found by** a tester of the fixes to late writes (a model).
- **Shows** as `Unavailable` after 60 s, also for an insert with a new attribute.
- **Cause.** A write is now refused if its IDs were written since its sender last heard. These two may not yield to the later write, and the client sleeps after it has learnt the revision.
- **Fix.** The catalog notes each refusal of a write. From the second on, the note has a deadline by the cluster's clock: twice the time between the last two refusals and 3 s more, and at most 30 s beyond [what its upload may take](slow-write-never-lands.md).
  A copy whose sender has seen that note is overtaken only by writes from after the deadline. In the tester's scene the insert now takes 1 s, and the purge is done in 66 s on a loaded box.
- **Test.** `test_a_write_that_cannot_yield_lands_though_each_copy_is_overtaken` and `test_many_clients_may_write_ids_that_overlap_in_part`, in tests/data/test_overtaking.py.
- **Dropped on paper.** Moving the client's sleep only shortens the race, and a purge needs many steps before its commit. A queue for busy IDs needs no clock, but every write would have to look at it,
  and a copy that was given up would hold its place.
- **Cost.** Such a write is sent three times. And here safety does rest on time: if that third copy is held back, and its caller gives up and writes the IDs again before the deadline, the copy lands on top.
  For a small write, the deadline is at most half of a client's default patience.

[An arbiter](given-up-write-lands-within-a-grace.md) has since replaced the marks and graces that this describes, and the tests of those.

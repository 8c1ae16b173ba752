# A returning etcd member confirmed the leader's damage while the third was silent

- **Found by** the author of [the earlier fix](returning-member-copies-damage.md) (a model), who left it open.
- **How it showed.** A member is paused until the leader sends it its database, which has a flipped bit. The third member stops. A coordinator then believed the two, and served the damaged record.
- **Cause.** Refusing seemed to stop a sound cluster whenever one member returned while another was away. But "may be a copy" had three meanings: the keeper was slow to answer, only the history is unchecked, or nothing is checked.
- **Fix.** The keeper now says whether its database is a copy whose present records have not been compared with both others'. If the third member is silent, a coordinator asks both keepers, and does not believe a pair with such a copy.
  A member that restarts after the same lag is a learner with no vote, so this only treats a long pause alike.
- **What I first overlooked.** After 30 s a spare would have taken the silent member's seat, and so thrown the only sound database away. It now waits while either of the others is such a copy. `status` shows the copy as not trusted, so it is not safe meanwhile.
- **Test.** `test_a_voters_fresh_copy_confirms_no_damage` now goes on to kill the third member.
- **Cost.** If a member fails at any time from the start of another's long pause to its comparison, and the copy is [not shown to be sound](woken-member-stops-catalog.md), requests wait until that member is back or replaced.
  If it is replaced by an empty disk, no sound database is left, and only the records' digests can show damage.

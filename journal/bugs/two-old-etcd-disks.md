# Two old disks can lose the catalog's last writes while a third machine is away

No fix is possible that keeps the promises for fewer faults.

- **Found by** the author of [the spares' testimony](../etcd-trips.md) (a model), as its remaining assumption. It has not been seen on a cluster.
- **How far it reaches.** A spare notes each member's progress every second, and vouches for no disk that is behind it. So either both members' disks go back to within about two seconds of the power cut, or the spare's own disk goes back together with a member's.

## Why

Take the members A, B and C, and the spare S. Two things are promised: writes go on while any one machine is away, and the cluster resumes by itself after a power cut that one machine does not survive.

1. S is away, so a write is acknowledged that only A, B and C have. The power fails, and C does not return. A and B come back with their disks as they were just before the write.
2. The same, but the power fails just before the write, and no disk is old.

A, B and S have the same bytes in both cases. In the second they must start, so they start in the first, and the write is gone.
Telling S of every write would not help, since S is away. It would only add a sync to every write. Having the members record that S is away does not help either, since their disks go back to before that record.

Only waiting for C tells the two cases apart. A cluster without spares does that, at the price of needing a person after such a power cut.

`test_two_old_disks_lose_no_write_while_a_member_is_away` shows the loss with the old disks of a member and the spare, and is expected to fail.

## The two waits that go with it

Both are the price of losing nothing with *one* old disk.

**With no spare, two members wait for the third after a power cut.** The attempt was to make the members each other's deputies: a write is acknowledged only once all three have it, or two have synced that the third is away. It fails on these two cases.

1. C is killed. A and B note that, and acknowledge a write. The power fails, A does not return, and B comes back with its disk from before C was killed.
2. The power fails at the moment when C was killed, A does not return, and no disk is old.

B and C have the same bytes in both, so if they start in the second they lose the write in the first. Nodes and coordinators cannot stand in for a spare, since on three machines they have the same disks.

**If a member and every spare fail together, requests wait.** Suppose that A and B went on without C and S. Then the first case above leaves B, C and S with the bytes of the second, in which they are promised to start.
So either A and B wait, under two faults, or a cluster with spares needs a person after a power cut, under one. `test_nothing_is_answered_that_a_member_and_its_deputy_both_miss` shows the wait.

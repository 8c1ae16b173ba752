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

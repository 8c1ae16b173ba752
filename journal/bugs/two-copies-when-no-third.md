# A write can be acknowledged with two copies, or in one rack

- **Found by** a reader of the manual (a model).
- **How it showed.** A third disk that took over 2 s for a copy counted as unable, though the README promises three copies whenever three machines can take them. Each write then waited those 2 s, and still got two.
- **Fix.** With no spare machine, a write waits 9 s for its third copy, which is nearly as long as the call may take. A file that has landed in one rack [gets a copy in another](backup-stays-in-one-rack.md), if any node there answers.
  So one rack that is away no longer excuses a write that lies in a single rack.
- **Test.** `test_a_third_disk_that_takes_seconds_still_gets_every_copy`.
- **Cost.** On three machines, writes go at the pace of the slowest disk, [for some seconds](slow-disk-paces-all-writes.md). One that hangs holds the first write of each process up for 9 s, where it was 2.

## Why the rest cannot be fixed

Three machines are promised to serve while one is down. A write that is acknowledged then can be on only two disks, and no design brings it back once both are lost.
A disk that has been silent for any given time cannot be told from one that is dead, so some limit on the wait is needed too. The same goes for racks, if all but one are away.
The only other choice is to refuse those writes, which breaks the promise for one fault to keep one for three. `status` is not safe until repair has made the copy.

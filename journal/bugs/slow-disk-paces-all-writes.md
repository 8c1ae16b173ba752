# One slow disk among three slows every write and job

Open. It is the cost of [a fix](two-copies-when-no-third.md) that stays, since that bug acknowledged writes with too few copies.

- **Found by** a tester of the fixes to copies and votes (a model).
- **How it showed.** Each sync on one of three machines took 2 s more. Every insert then took over 4 s, where 0.5.0 took 0.1 to 2.9 s. A job waits so for each file that it writes.
- **Cause.** With no spare machine, a third copy that arrives within 9 s is always waited for.
- **Why it stays.** Two promises met: three copies whenever three machines can take them, and writes that avoid a slow node. On three machines only one can hold, and the table of faults now says that writes wait.
  A fourth machine lets both hold. `status` does not name a disk that is only slow.
- **Test.** `test_writes_to_three_machines_soon_avoid_a_slow_disk` is expected to fail.

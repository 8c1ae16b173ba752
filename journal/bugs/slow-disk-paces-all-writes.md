# One slow disk among three slowed every write and job

It was the cost of [a fix](two-copies-when-no-third.md) that stays, since that bug acknowledged writes with too few copies.

- **Found by** a tester of the fixes to copies and votes (a model).
- **How it showed.** Each sync on one of three machines took 2 s more. Every insert then took over 4 s, where 0.5.0 took 0.1 to 2.9 s. A job waits so for each file that it writes.
- **Cause.** With no spare machine, a third copy that arrived within 9 s was always waited for.
- **A wrong answer to it** was to weaken the promise that writes avoid a slow node after a few seconds. That promise is back.
- **Fix.** Each writing process adds up the time in which a node's copies were under way, as long as each comes over a second after the others. Past 6 s that node counts as unable to take a copy.
  It is still sent them, repair lists them, and its first prompt one ends this. Copies that overlap count once, or one short stall under many writers would be enough.
- **Test.** `test_writes_to_three_machines_soon_avoid_a_slow_disk`.
- **Cost.** On three machines, writes are acknowledged with two copies for as long as the third disk is that slow. `status` then names the missing copies.

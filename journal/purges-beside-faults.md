# Why purges took minutes beside faults

## The problem

Checks under faults saw purges of two to five minutes, where 40 s are usual. The accepted explanation was that old files go only once one steward has lasted 30 s.
That was wrong: the graces had been handed from steward to steward since [an earlier fix](bugs/purge-starves-while-steward-changes.md).

## How it was found

The simulator ran four machines with three coordinators, and a collection of 200 rows with an annotation, a snapshot and a backup. A client inserted a row every 3 s.
One machine after another was killed, paused or cut off for 3 to 12 s, with 1 to 3 s in between. One row was purged. A trace showed each second which files the purge waited for, the grace of each, and what garbage collection decided.

The first seed did not end in 400 s, and the row was still on all four disks. Every grace was long over. There were three needless waits.

1. **Garbage collection had stopped for the whole cluster.** It deletes nothing until the recovery location has every mend, and judged that by the revision of the mend's record.
   Repair rewrites that record when it moves a copy. A roll has only the mend's name, so no new one was published, and the revisions never agreed again until something else changed the roll.
   It now also accepts a roll that says all that a new one would.
2. **A purge waited for files that never had its rows.** It first looks at the disks once the floor has passed, 10 s after its last rewrite, and suspected every unlisted file. Those included the tails that later inserts had replaced.
   It now remembers which files the catalog still listed after the rows were erased.
3. **The purger rested five times as long as its round took,** and counted the 3 s of waiting for a silent node. Repair's round already left those out, and both now share that rule.

## Numbers

Simulated seconds until the purge was `done` or `waiting`, one run for each seed. Runs were stopped at 300 s.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | over 300 | 81 | 87 | 81 | 50 | 91 |
| Only the first change | 100 | 78 | 84 | 81 | 56 | 113 |
| Only the second | over 300 | 81 | 87 | 81 | 50 | 91 |
| Only the third | over 300 | 78 | 53 | 80 | 52 | 91 |
| All three | 42 | 78 | 37 | 80 | 47 | 76 |

The second change gains nothing by itself under these faults. With no faults, and together with the first, it took one run from 45 s to 34.
The first seems to lose time on seeds 5 and 6. Any change shifts the history, so that the faults meet other steps; those two runs were not traced. Nothing was timed on real processes.

## What is left, and why

- **The grace of 30 s.** Running jobs and a backup in progress read replaced files meanwhile.
- **A second grace, for a node that was away** when the purge first looked. All that node's unlisted files are then suspects, and nothing says which were written after the rows were erased.
  In the two slow runs that were traced, this was the rest of the time. Stamps cannot tell, since repair gives an old file's copy a new one.
- **Up to 15 s when the steward changes** in a file's first 10 s, because the file could have been listed and replaced again while nobody looked.

tests/data/test_purge_duration.py has a test for each of the first two changes, and both fail without them. The third has no test.

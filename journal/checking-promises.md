# Checking the promises

The checker was written from the promises and the user documents, without reading the coordinator, the nodes or the
catalog. The bugs that it found are in [faults-found.md](faults-found.md).

## Knowing what a snapshot holds

A job's value can be recomputed only from its snapshot's rows, and writes that race with a snapshot, or whose outcome is
unknown, leave those open.

| Option | Verdict |
|---|---|
| Stop the writers around each snapshot | Hides the races between a commit and a seal, which are the point |
| Search for a set of writes that explains the value | Exponential in the racing writes, and a wrong value might be explained by luck |
| Export each snapshot, and check the export against the writes | Chosen |

Each row carries the number of the write that made it, and its vector follows from its ID and that number. So an export is
recorded as its difference from the last one plus a digest: 0.6 MB for a first run of 40 s, loading included. An export
that agrees with a wrong job does not help the job, because the export must also be explained by the writes.

The check of writes is not a full search for a linearisation. It tests each row against real time, treats a write as done
once any snapshot shows it, and looks for a cycle among the orders seen. On one row and four writes it agrees with trying
every order (300 seeded histories). It can miss a delete of unknown outcome that took effect on only some of its rows.

Every job is also replayed in process. Without that, an unstable tie is seen only if that very request is repeated and
the tie falls the other way. The replay shares medoid's code, so it supports promise 2 only.

## Cutting the network

Proxies need no root, but cannot tell who is calling, so they cut a process off from everyone or no one, and TCP still
acknowledges what they swallow. Each process has a network namespace instead, routed through the run's own, where one
nftables rule drops any flow. That also turns TLS on, as on real machines. Dropping packets one way soon stalls TCP both ways,
so there are also cuts that drop only the calls made in one direction. The test box's kernel has no netem, so no delay.

In those runs the disks are tmpfs, so that they can be filled; a sync there costs nothing. Runs without cuts and full disks
use the real disk.

## Wrong guesses

- Random bit flips looked like enough for etcd. Most of its file is old revisions and free pages, and dozens of random flips
  gave no wrong answer. One flip aimed at a digit of a live record did, at the first try.
- The planted "unstable tie" at first swapped only the first pick for its twin, and never found one to swap. The test noticed
  only because it also asserts that the bug struck.
- Faults of up to 12 s never reach the 30 s after which files are deleted, or the 60 s after which a node is given up. Hence
  `--hold`. Likewise the first four collections have no segment large enough for the steward to merge. Hence `--extremes`.
- The workload's planted collection is small enough for every point to reach a merger, so it says little about promise 5.
  The instances that broke it have over a million rows.

# What the fixes of 0.4.0 cost

Release 0.3.0 and commit 8e058bf in turns, three runs each, on an otherwise idle 32-core AMD EPYC machine. One local cluster of 8 nodes held
6.4M x 64 rows of `bench.corpus` in 32 partitions. Nothing was tuned.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Loading by `insert`, s | 9.7, 9.5, 9.0 | 9.5, 9.8, 10.0 |
| k = 50,000, s; the value is the same | 17.3, 15.3, 14.4 | 15.4, 15.0, 15.4 |
| k = 1,000, s | 4.0, 3.8, 3.5 | 4.0, 3.7, 3.7 |
| k = 1,000 beside 1,000 given points, s; the value rose by 0.1% | 3.5, 3.2, 3.1 | 4.2, 4.2, 4.1 |
| k = 50,000 with its median gain as `--min-gain`, s; the value rose by 0.1% | 26.1, 27.2, 24.1 | 127.5, 120.7, 121.3 |
| Insert of 20 rows, median of 200, ms | 15.1, 15.6, 14.0 | 18.4, 18.4, 18.7 |
| Fresh snapshot, median of 9, ms | 123, 123, 124 | 186, 182, 181 |
| Drain of one node, s | 12.2, 10.2, 12.2 | 12.1, 11.8, 11.9 |

At 0f7d8f8, the `--min-gain` job took three rounds, and `score` confirmed its value and that each of its 26,612 picks gains enough. It is five times slower since
its list is [picked anew](bugs/min-gain-list-short-of-greedy.md).

Inserts and snapshots probably pay for the second etcd member's confirmation; that was not timed alone. A drain of a nearly empty node now takes
about 11 s. Each file in [bugs/](bugs/) has the cost of its own fix.

## The panel

Its 42 synthetic jobs, of both halves, ran on 0.3.0 and on commit 282bde4. Each job's gain over random was 0.9987 to 1.024 of 0.3.0's. The two under `coverage`
ran again after the last fixes to subsets (76982c3), with the same gains. `subspaces-given` ran only on that commit. The eight on real embeddings and the lists' heads were not compared.

# What the fixes of 0.4.0 cost

Release 0.3.0 and commit 0f7d8f8 in turns, three runs each, on an otherwise idle 32-core AMD EPYC machine. One local cluster of 8 nodes held
6.4M x 64 rows of `bench.corpus` in 32 partitions. Nothing was tuned, and the fixes after that commit were not timed.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Loading by `insert`, s | 10.9, 8.6, 8.3 | 9.9, 10.0, 9.7 |
| k = 50,000, s; the value is the same | 16.3, 14.1, 13.7 | 14.5, 14.2, 13.1 |
| k = 1,000, s | 3.4, 3.4, 3.1 | 3.4, 3.6, 3.3 |
| k = 1,000 beside 1,000 given points, s; the value rose by 0.1% | 3.6, 3.4, 3.0 | 4.5, 4.5, 4.3 |
| k = 50,000 with its median gain as `--min-gain`, s; the value rose by 0.1% | 25.3, 24.8, 22.5 | 118.8, 119.3, 117.4 |
| Insert of 20 rows, median of 200, ms | 13.9, 13.6, 11.7 | 18.1, 16.8, 15.2 |
| Fresh snapshot, median of 9, ms | 82, 82, 66 | 145, 119, 125 |
| Drain of one node, s | 8.9, 8.9, 11.9 | 11.8, 11.6, 10.4 |

The `--min-gain` job took three rounds, and `score` confirmed its value and that each of its 26,612 picks gains enough. It is five times slower since
its list is [picked anew](bugs/min-gain-list-short-of-greedy.md).

Inserts and snapshots probably pay for the second etcd member's confirmation; that was not timed alone. A drain of a nearly empty node now takes
about 11 s. Each file in [bugs/](bugs/) has the cost of its own fix.

## The panel

Its 42 synthetic jobs, of both halves, ran on 0.3.0 and on commit 282bde4. Each job's gain over random was 0.9987 to 1.024 of 0.3.0's. The two under `coverage`
ran again after the last fixes to subsets (76982c3), with the same gains. `subspaces-given` ran only on that commit. The eight on real embeddings and the lists' heads were not compared.

# What the fixes of 0.4.0 cost

Release 0.3.0 and commit 01918b9 in turns, three runs each, on an otherwise idle 32-core AMD EPYC machine. One local cluster of 8 nodes held
6.4M x 64 rows of `bench.corpus` in 32 partitions. Nothing was tuned, and the fixes after that commit were not timed.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Loading by `insert`, s | 9.8, 9.4, 11.3 | 10.8, 11.2, 10.2 |
| k = 50,000, s; the value is the same | 16.5, 14.9, 15.3 | 15.8, 16.8, 15.4 |
| k = 1,000, s | 3.9, 3.6, 3.6 | 3.8, 4.0, 4.0 |
| Insert of 20 rows, median of 200, ms | 17.7, 14.9, 15.1 | 18.3, 21.3, 20.2 |
| Fresh snapshot, median of 9, ms | 105, 96, 93 | 144, 156, 169 |
| Drain of one node, s | 12.3, 12.1, 12.2 | 12.0, 12.1, 13.0 |

Inserts and snapshots probably pay for the second etcd member's confirmation; that was not timed alone. A drain of a nearly empty node now takes
at least 11 s. Each file in [bugs/](bugs/) has the cost of its own fix.

# One box, in turns with 0.6.0

Each run is a fresh cluster of 32 nodes on 32 otherwise idle cores, with 3.2M x 768 float16 of `bench.corpus` in 16 partitions. It times three cold jobs, and then `bench.teams --dim 768 --at-once 12 --seconds 60`.
*Cold* means `recompute=True`, and the first job of each k on that cluster. The page cache is not dropped. `bench.corpus` is also what we tuned on.

## After challengers, pools and the smallest job first: e2fae4e4 against 564b25e4

The cores were an AMD EPYC's, with AVX2 only. The host was contended in four of the six runs: only the second old one and the first new one were quiet. No value was checked independently.

| | 0.6.0 | 564b25e4 | Target |
|---|---|---|---|
| Seconds that the cores waited for the host | 509, 5, 945 | 5, 563, 525 | |
| k = 50,000, s | 52.9, 44.4, 56.3 | 32.4, 30.5, 38.5 | 22 |
| Its CPU s | 1,293, 1,174, 1,306 | 824, 773, 899 | 600 |
| k = 1,000, CPU s | 226, 215, 236 | 107, 107, 119 | 80 |
| k = 100, CPU s | 120, 115, 127 | 37, 39, 42 | 25 |
| Jobs an hour | 973, 1,190, 780 | 1,818, 1,472, 1,581 | 3,500 |
| The slowest small job at full load, s | 110, 102, 95 | 40, 59, 46 | 10, at 70% of it |

The quiet pair gives 1.53 times the jobs, and a main job 1.37 times as fast. The medians give 1.62 and 1.63, which the contention flatters. The values differed by -0.06%, +0.04% and +0.21%.

| CPU s, in the quiet pair | 0.6.0 | 564b25e4 |
|---|---|---|
| k = 50,000 | leaves 199, mergers 500, root 13, scoring 463 | leaves 149, mergers 258, root 6, scoring 411 |
| k = 1,000 | leaves 115, mergers 37, root 9, scoring 54 | first answer 8, challenge 28, root 25, scoring 47 |
| k = 100 | leaves 84, root 9, scoring 22 | first answer 3, challenge 15, root 6, scoring 13 |

The rate divides by the time until the last job ends, and a main job took 93 to 138 s under that load. So fewer than 12 jobs were open for many of those seconds.

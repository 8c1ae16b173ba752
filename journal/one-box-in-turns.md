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

## After cheaper leaves, mergers and roots: e2fae4e4 against a381f3b0

The cores were again an AMD EPYC's, with AVX2 only. The host was contended in the first old run, and slightly in the third new one. Each cell has the three runs in order.
After each run, `bench.check` confirmed the value for k = 100 to 1e-9. The values for the other two k were not checked independently.

| | 0.6.0 | a381f3b0 | Medians | Target |
|---|---|---|---|---|
| Seconds that the cores waited for the host | 66, 3, 3 | 3, 3, 14 | | |
| k = 50,000, s | 52.7, 41.7, 43.8 | 27.4, 27.3, 27.1 | 43.8 to 27.3 | 22: missed |
| Its CPU s | 1,337, 1,111, 1,132 | 681, 683, 662 | 1,132 to 681 | 600: missed |
| k = 1,000, s | 10.4, 9.6, 9.5 | 7.0, 6.8, 6.7 | 9.6 to 6.8 | |
| Its CPU s | 223, 210, 204 | 84, 82, 78 | 210 to 82 | 80: missed, but for one run |
| k = 100, s | 5.8, 5.7, 5.3 | 2.8, 2.8, 2.7 | 5.7 to 2.8 | |
| Its CPU s | 118, 113, 108 | 32, 33, 32 | 113 to 32 | 25: missed |
| Jobs an hour | 1,048, 1,233, 1,211 | 2,227, 2,038, 1,823 | 1,211 to 2,038 | 3,500: missed |
| The slowest small job at full load, s | 102, 84, 81 | 37, 39, 44 | 84 to 39 | 10, at 70% of it: not run |

So the box serves 1.68 times the jobs, and the main job is 1.60 times as fast. The slowest small job was always k = 1,000 of all rows.
Each commit gave the same values in its three runs, to the one decimal that was printed:

| k | 0.6.0 | a381f3b0 | Change |
|---|---|---|---|
| 50,000 | 2,064,982.7 | 2,062,125.4 | -0.14% |
| 1,000 | 1,550,263.5 | 1,549,818.6 | -0.03% |
| 100 | 1,065,016.4 | 1,068,167.7 | +0.30% |

| k | Stage | 0.6.0, CPU s | a381f3b0, CPU s |
|---|---|---|---|
| 50,000 | leaves | 259, 183, 196 | 93, 98, 97 |
| | mergers | 585, 482, 483 | 183, 193, 186 |
| | root | 14, 13, 13 | 7, 7, 7 |
| | scoring | 480, 433, 441 | 398, 384, 373 |
| 1,000 | leaves | 124, 115, 111 | |
| | mergers | 37, 36, 35 | |
| | first answer | | 7, 7, 7 |
| | challenge | | 20, 20, 19 |
| | root | 9, 9, 9 | 9, 9, 9 |
| | scoring | 53, 51, 50 | 48, 46, 44 |
| 100 | leaves | 85, 83, 78 | |
| | first answer | | 2, 2, 2 |
| | challenge | | 14, 14, 13 |
| | root | 9, 8, 8 | 2, 2, 2 |
| | scoring | 24, 21, 22 | 14, 14, 15 |

Scoring gained least, and is now 56 to 58% of the main job's CPU and half of its seconds. Mergers and the root still cost half as much as scoring. They take 9.0 to 9.4 s, from 19.3 to 25.3 s.

| Under the teams' load | 0.6.0 | a381f3b0 |
|---|---|---|
| Jobs | 34, 37, 37 | 61, 59, 56 |
| Seconds that `bench.teams` ran | 119, 110, 112 | 101, 106, 113 |
| Main jobs | 1, 1, 1 | 2, 2, 2 |
| The slowest main job, s | 117, 108, 110 | 78, 83, 76 |
| Small and unfiltered: median, s | 34.9, 31.3, 33.3 | 13.8, 20.1, 20.0 |
| Small and filtered: median, s | 9.8, 7.9, 8.7 | 6.7, 6.5, 6.6 |
| Small and filtered: slowest, s | 14.7, 10.9, 15.8 | 16.7, 22.0, 24.7 |
| Middling and filtered: median, s | 26.0, 19.7, 21.1 | 9.8, 10.7, 15.3 |
| Middling and filtered: slowest, s | 33.0, 30.7, 29.5 | 40.8, 27.0, 45.6 |
| Inserts: median, ms | 64, 54, 52 | 61, 61, 66 |
| Inserts: slowest, ms | 359, 325, 356 | 447, 612, 466 |

**Three things got worse.** The slowest small filtered job and the slowest insert were slower in every new run than in any old one, and so was the slowest middling job in two runs of three. The new runs have about 1.6 times as many jobs to take the slowest from. The first [turned out to compare different jobs](the-last-tuning.md#the-slowest-small-filtered-job).
As above, the rate includes the 40 to 60 s in which the last jobs end and none starts. The sustained rate was not measured.

These runs say nothing about the other targets: the small jobs at 70% of the load or with a machine paused, one partition of 10,000 with VNNI, k = 100 in 10,000 partitions, the job in process against SuperKMeans, the tail at full size, and the varied mix. Neither VNNI nor AMX was timed.

# Measuring 0.7.0

Unless it says otherwise, every run was on 32 otherwise idle cores of an AMD EPYC (family 25, model 1), which has AVX2 and neither VNNI nor AMX. The data is `bench.corpus` with the seed 71403, on which nothing was tuned.
Each cell has its runs in order. [targets-of-0.7.0.md](targets-of-0.7.0.md) has the rooflines, and the designs that were tried.

## Each target beside its figure

| | 0.6.0, in turns | 0.7.0 | Target | |
|---|---|---|---|---|
| Jobs an hour | 1,047 | 1,851 | 3,500 | missed |
| The varied mix | 888 | 1,734, or 1.95 times | 2.5 times | missed |
| The mix of refreshes, warm | | 2,772 | 9,000 | missed |
| The slowest small job at 70% of the rate, s | | 19.3 | 10 | missed |
| The same with a machine paused | | 19.5 | 10 | missed |
| k = 50,000, s | 45.0 | 28.4 | 22 | missed |
| Its CPU s | 1,181 | 718 | 600 | missed |
| k = 1,000, CPU s | 213 | 84 | 80 | missed, but for one run |
| k = 100, CPU s | 115 | 34 | 25 | missed |
| One partition of 10,000 with VNNI, CPU s | | 11.6 | 10 | missed, on a busy core |
| In process, over SuperKMeans | | 0.65 | 0.5 | missed |
| A refresh's CPU over the cold job's | | 0.31, 0.29, 0.27 | 0.2 | missed |
| `match --update`, CPU over the whole job's | | 0.49 | 0.25 | missed |
| `dedup --update`, likewise | | 0.14 | 0.25 | met, though its seconds are 0.46 |
| Picks that stay in a refresh | | 98 to 99% | 90% | met |
| k = 100 of 400,000 rows in 10,000 partitions, CPU s | | 65, among 3.2M rows | 100, among 2B | not shown: reading 2B rows' columns is most of that job |

These runs did not time the teams' mean job on one partition with VNNI, compute-only machines, floods, or the first version on a cluster. No cluster ran with VNNI or AMX.

## The cluster: e2fae4e4 against 16b3e8a1

The commands are in [performance.md](../docs/performance.md#one-machine). Each run had a fresh cluster. 0.6.0's interpreter ran the new `bench`, so both got the same jobs in the same order.
The host was heavily contended in the first old run. The medians above give 1.77 times the jobs and a main job 1.59 times as fast. Against the mean of the two quiet old runs, they are 1.62 and 1.54.

| | 0.6.0 | 16b3e8a1 |
|---|---|---|
| Seconds that the cores waited for the host | 2,053, 16, 2 | 16, 4, 1 |
| Import, s | 33.5, 26.5, 41.5 | 33.0, 33.6, 39.7 |
| Snapshot, s | 3.0, 2.0, 2.1 | 1.7, 1.6, 1.6 |
| k = 50,000, s | 71.8, 45.0, 42.5 | 30.0, 28.4, 25.0 |
| Its CPU s | 1,400, 1,181, 1,119 | 745, 718, 622 |
| Leaves | 282, 192, 189 | 98, 99, 94 |
| Mergers | 577, 493, 473 | 211, 192, 183 |
| The root | 14, 14, 13 | 6, 6, 6 |
| Scoring | 526, 482, 444 | 429, 420, 340 |
| Its value | 2,063,225.0 | 2,060,552.2, or -0.13% |
| k = 1,000, s | 12.4, 9.8, 9.7 | 6.7, 6.4, 6.3 |
| Its CPU s | 245, 213, 212 | 84, 84, 78 |
| Leaves and mergers, or the first answer and challengers | 178, 154, 146 | 27, 27, 26 |
| The root | 9, 9, 9 | 10, 10, 10 |
| Scoring | 58, 49, 56 | 47, 47, 42 |
| Its value | 1,549,338.6 | 1,549,012.9, or -0.02% |
| k = 100, s | 11.8, 5.3, 5.7 | 3.1, 2.9, 2.7 |
| Its CPU s | 137, 106, 115 | 34, 34, 32 |
| Leaves, or the first answer and challengers | 98, 77, 84 | 16, 16, 16 |
| The root | 13, 8, 8 | 2, 2, 2 |
| Scoring | 25, 20, 22 | 15, 14, 14 |
| Its value | 1,061,289.1 | 1,066,085.8, or +0.45% |
| Jobs an hour | 548, 1,047, 1,232 | 1,828, 1,851, 2,301 |
| Jobs | 22, 35, 37 | 53, 58, 67 |
| Tasks' CPU s for the mean job | 133, 98, 83 | 51, 47, 40 |
| Small and unfiltered: median, s | 80, 36, 33 | 22, 21, 17 |
| Its slowest | 107, 94, 82 | 56, 39, 32 |
| Small and filtered: median, s | 22, 9.5, 9.4 | 8.6, 5.6, 5.5 |
| Its slowest | 27, 14, 15 | 18, 17, 18 |
| Middling: median, s | 45, 26, 24 | 10.7, 7.2, 7.6 |
| Its slowest | 49, 36, 31 | 29, 33, 16 |
| The slowest main job, s | 143, 117, 108 | 74, 85, 80 |
| The slowest insert, ms | 1,010, 339, 327 | 389, 631, 498 |

Each commit gave the same IDs in its three runs. `bench.scale check` gave all three new values to the last digit. The old values were not checked.

**The slowest small filtered job and the slowest insert are still worse than in 0.6.0's quiet runs.** The new runs reach two filters that pass over 600,000 rows, which the old ones never get to.
That is not the whole cause. Among the filters of up to 103,000 rows, the slowest job took 15, 17 and 12 s, against 14 and 15.

## The other mixes

| | 0.6.0 | bcdd7989 |
|---|---|---|
| Seconds that the cores waited for the host | 110, 55, 24 | 131, 35, 35 |
| Varied: jobs an hour | 809, 888, 940 | 1,924, 1,734, 1,734 |
| Its slowest small job, s | 105, 109, 120 | 66, 71, 75 |
| CPU s of k = 1,000 with given points | 597, 590, 721 | 288, 212, 274 |
| Import, s | 38.5, 42.5, 39.8 | 33.8, 26.2, 36.6 |

bcdd7989 differs from the release in how a refresh searches, and in fixes. The mix of refreshes gave 2,597 and 3,209 an hour there, and 2,772 at 993d6cdf. In each run the refreshes with k = 10 ran cold.

## One run each, at 993d6cdf

At 1,300 jobs an hour for 150 s, 5 of 44 small jobs took over 10 s. The slowest took 19.3 s, and was k = 1,000 of all rows. None of its tasks waited for a turn, but its root took 7.4 s where it takes 2 alone. With 44 jobs, the slowest stands for the slowest 1%.

The first run with pauses gave no figures. Two threads of `bench.teams` printed at once, and their lines of JSON ran together. Each line is now one write.
In the second, at a04beba7, a node, a coordinator and a member of etcd were stopped for 10 s of every 20. No job failed, 7 of the 44 small ones took over 10 s, and the slowest took 19.5 s. So the pauses added little to the jobs, but the slowest insert took 2.4 s in place of 0.43. Only that one of the 32 machines was tried.

| CPU s, and seconds | Cold | Three refreshes in a row, each after 1% was replaced | Picks that stayed |
|---|---|---|---|
| k = 50,000 | 701, in 27.3 | 219, 205, 188, in 12.7, 12.5, 12.0 | 49,043, 49,507, 49,571 |
| k = 1,000 | 80, in 6.4 | 86, 41, 47, in 4.2, 2.4, 2.8 | 970, 988, 988 |
| k = 100 | 32, in 2.8 | 49, 33, 36, in 2.8, 2.0, 2.4 | 99, 99, 100 |

**For k = 100 a refresh costs more than the cold job,** and so does the first one for k = 1,000. The large one spends about 90 CPU s on its contest, 55 on edges and 32 to 54 on scoring. The third one's value was 0.06% above a cold job's on the same rows. These values were not checked independently.

The export took 11.9 s. `dedup` took 32.2 s and dropped only 1,158 rows, so this data says little about many copies. Imports took 34.6, 38.0 and 27.6 s.

| 966,000 x 768; Python, command line, HTTP | Whole, s | Update, s | Whole, CPU s | Update, CPU s |
|---|---|---|---|---|
| `dedup` | 13.9, 14.0, 12.7 | 5.4, 6.5, 6.0 | 247, 259, 241 | 34, 36, 36 |
| `match` against 10,000 rows | 1.8, 1.9, 1.8 | 1.9, 3.1, 2.0 | 15, 15, 16 | 7.4, 9.6, 7.3 |

`bench.updates` has no option for the seed, and used 0.

## One partition, and many

`bench.partition`, with k = 50,000 and the seed 0. The Xeon was busy with other work, and its picks came from 300,000 rows in place of 600,000.

| CPU s | Leaf | Scoring |
|---|---|---|
| EPYC, AVX2, at a9a5a6c2 | 2.02, 2.77, 2.53 | 20.6, 19.6, 19.9 |
| Xeon, AVX2, at 993d6cdf | 2.35, 1.76, 2.15 | 21.8, 20.9, 27.9 |
| Xeon, VNNI | 1.43, 1.06, 1.28 | 11.0, 9.2, 10.3 |
| Xeon, AMX | 1.33, 1.04, 1.21 | 8.0, 5.6, 5.4 |

With the 3.2M rows in 10,000 partitions, at a9a5a6c2, k = 100 with `day >= 319` had 403,268 rows. It took 5.4, 4.5 and 4.1 s, and 65, 67 and 65 CPU s. Half of that was the pools'.

## In process, at a9a5a6c2

| 1.6M x 768 float32, 32 cores | 8754b56 | a9a5a6c2 |
|---|---|---|
| k = 1,000, s | 41.2, 26.5, 28.2 | 6.3, 6.2, 6.7 |
| Its CPU s | 717, 672, 698 | 58, 53, 59 |
| Its value | 763,964.3 | 766,819.7 |
| k = 50,000, s | 66.9, 59.8, 61.8 | 38.5, 33.6, 39.7 |
| Its CPU s | 1,492, 1,501, 1,523 | 452, 394, 449 |
| Its value | 1,019,939.9 | 1,025,521.6 |

One process keeps only 9 to 12 of the 32 cores busy. So the cluster does twice the rows in less time. The cause was not found: on six cores and 400,000 rows, 4.7 were busy.

The runs on one core went side by side, 18 processes at once, so they may have shared physical cores. k is 1,000, but 5,000 against apricot.

| Seconds | medoid | SuperKMeans | FAISS k-means | Their shares of the gain |
|---|---|---|---|---|
| 200,000 x 64 | 4.45, 4.04, 4.80 | 0.70, 0.73, 0.90 | 15.8, 16.1, 18.8 | 0.57, 0.80 |
| 100,000 x 768 | 9.35, 10.63, 9.91 | 6.30, 6.84, 6.88 | 56.3, 58.1, 58.2 | 0.51, 0.87 |
| 1M x 384 | 29.5, 30.3, 30.0 | 21.1, 21.1, 21.2 | 65.9, 67.1, 67.5 | 0.60, 0.91 |
| 1.6M x 768 on 32 cores, alone, at bcdd7989 | 5.99, 5.87, 6.07 | 9.64, 9.25, 8.91 | 17.3, 17.7, 17.4 | 0.60, 0.92 |

8754b56 took 35.4, 35.5 and 35.1 s on the 100,000 x 768, for a value of 45,598.1 against 45,770.6.
On 100,000 x 64 medoid took 5.13, 4.72 and 3.99 s, for 62,538.4. apricot took 55.3, 57.5 and 54.3 s on an exact graph, for 62,416.0, and 38.7, 39.2 and 36.0 s on HNSW, for 62,420.5.

**Three tries at the peers on 32 cores were lost** to a limit of 200 s. `bench.check` chose whether to start processes by the pairs alone, and so checked 768 dimensions on one core. It now counts the products.

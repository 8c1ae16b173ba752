# The last tuning of 0.7.0

## The problem

[On 32 cores](one-box-in-turns.md) the teams' mix gave 2,038 jobs an hour for a target of 3,500, and the slowest small filtered job seemed to have become slower than in 0.6.0.
We looked for small changes that keep every bit of every result.

**The slower job was another job. Waste is small, so no such change moves the rate.** Four changes take about 0.5 s from the lone tasks of k = 1,000, which a small job's wait is mostly made of.

All figures are from six cores of a crowded Xeon, whose speed drifted by a third, with the AVX2 loops unless AMX is named. The cluster had six nodes and 600,000 x 768 in three partitions.
That is as many rows a core as on 32 cores, but the lone tasks do not shrink, so they weigh five times as much. Nothing here was timed on 32 cores.

## The slowest small filtered job

`bench.teams` draws its jobs from a seed, and a faster build gets further down the list. We drew that list again, and counted the rows that each filter passes.

| | Jobs that it reached | The largest small filtered ones among those | The slowest, s |
|---|---|---|---|
| 0.6.0 | 34 to 37 | k = 100 of 103,000 rows; k = 1,000 of 33,000 | 11 to 16 |
| a381f3b0 | 56 to 61 | also k = 100 of 604,000, and k = 1,000 of 645,000 | 17 to 25 |

Those two are the 48th and the 54th job. k = 1,000 of so many rows takes the route by challengers, and costs about 23 CPU s. So the two maxima do not compare. The medians do, roughly, and fell from 8.7 to 6.6 s.
We no longer had the runs' lines for each job, so this rests on the list. It does not explain the slowest middling job, which both builds reached, nor the slowest insert. We did not look into those.

**Wrong guess:** that filtered jobs wait for turns or memory. With eight jobs at once, 19 small filtered ones took 2.1 s on average, for 0.8 CPU s.

| The root | The last task | The snapshot | Three passes over the partitions | Outside any stage | Waiting for turns, within those |
|---|---|---|---|---|---|
| 43% | 21% | 11% | 16% | 9% | 2% |

So they are slow while they run. Every job with a size under 1 has the same niceness, and k = 10 and 100 of all rows have become that cheap. A root mostly runs on one thread, beside their many.

| Two spells of 22 s each, in turns, under a steady load | Filtered jobs of 15,600 rows: median s | k = 10 and 100 of all rows |
|---|---|---|
| as it is | 4.0, 5.1 | 10.7, 15.0 |
| niceness rises from a size of 1/4, by 3 for each doubling | 3.9, 3.2 | 12.4, 12.7 |
| no spare threads on a full box | 3.9, 3.8 | 12.4, 9.8 |

**Neither was kept.** Each median is of 5 to 11 jobs, and the differences are within the noise. The first also has a price: there are only 16 steps of niceness, so k = 1,000 would get 4 times the main job's part of a core, where it gets 9.
And k = 1,000 of all rows is the job that misses the target. A run on 32 cores could decide this, and six cannot.

## Where the CPU time goes

`bench.waiting --at-once 8 --seconds 50` under `perf`, one run of 44 jobs. While jobs were arriving, the cores were 98 to 100% busy after the first 5 s.

| CPU s for each job | Tasks | The nodes, apart from those | etcd and its keepers | Coordinators | Clients | Idle |
|---|---|---|---|---|---|---|
| | 10.1 | 0.3 | 1.4 | 0.6 | 0.1 | 0.5 |

The native loops had 70% of all samples, the interpreter 8%, the system 6%, etcd 6%, `memmove` 3% and the checksums 0.3%. That agrees with [the ledger on 32 cores](the-teams-ledger.md).

**Wrong guess:** that a pass for a small k spends much on copies, page faults and checks. For k = 100, `memmove` is 2.7% of the nodes' time on the snapshot that they have gathered, and 6.6% on a later one. Clearing fresh pages is 0.4%.
In process, with no files at all, a partition still costs 0.40 s to challenge and 0.28 to score at k = 10, and 0.60 for each at k = 100. These rows were in the page cache, so this says nothing about real disks.

We replayed single tasks, and counted each kernel's products. The bare loop does 95 to 113 G a second on such a Xeon.

| G products a second | All pairs, on 768 numbers | On 128 or 64 | Listing edges, with their check on the full codes |
|---|---|---|---|
| lone tasks, a leaf and three mergers | 63 to 95 | 31 to 87, mostly over 50 | 27 to 76 |

In the three loops that we read sample by sample, the tile's products are 64 to 78%. The check on the full codes is 12% of leaves and mergers. A tighter loop might save a sixth of that, or 0.3% of the mean job, and was not built.

## What was changed

The first answer and the root of k = 1,000 took 4.1 s on six threads, for 14 CPU s. So about 2 s are serial, and on 32 cores that is most of their time.

| Each by itself, before and after | AVX2 | AMX |
|---|---|---|
| `near_groups` sorts its visits on all threads. 12M visits, ms on six threads | 108, 103, 115; 45, 51, 54 | 86, 99, 91; 33, 45, 36 |
| A sample is unpacked on all threads. 250,000 x 768, ms on six threads | 71, 68, 70; 14, 14, 20 | 97, 108, 94; 19, 19, 22 |
| A meeting searches each cell's visits, and makes no keys of all. CPU ms of the four in that job, one run | 264; 151 | no kernel |
| The test for crowded picks compares each two once, not at every bit in which their places differ. CPU ms for 1,000 picks | 100, 89, 79; 47, 37, 39 | 34, 34, 34; 25, 27, 28 |
| The same from 2,048 picks on | 276, 281, 290; 110, 113, 130 | 146, 124, 120; 64, 64, 63 |

The first two save no CPU time, and the sort takes a tenth more on six threads. Mergers use them too, and gave the same digests, but were not timed.

| All four: seconds of k = 1,000 on six threads, three runs in turns | AVX2, before | after | AMX, before | after |
|---|---|---|---|---|
| the first answer | 1.73, 2.32, 2.14 | 1.91, 2.68, 1.95 | 1.25, 1.19, 1.45 | 1.02, 1.14, 0.96 |
| the root | 3.36, 3.59, 3.54 | 2.55, 3.16, 2.99 | 2.15, 2.21, 2.28 | 1.85, 1.92, 1.69 |
| the last task | 0.15, 0.15, 0.17 | 0.09, 0.10, 0.10 | 0.07, 0.10, 0.10 | 0.08, 0.07, 0.06 |

The root was quicker in every pair. The first answer's gain is lost in the noise with AVX2. Every output had the same digest.

## What is still serial in those two tasks

| | Seconds | Why it stays |
|---|---|---|
| Copying drawn rows' codes | 0.21 | Threads take 11 ms for 35 on the largest copy, but would have to pass through `Demand` and both kinds of codes |
| Lazy greedy and swaps | 0.18 | Each step depends on the last |
| Turning edges' distances into losses | 0.07 | Chunks of 65,536 take up to six times as long on many threads as on one, for the GIL. Four times that cures it, but makes `rbf` 2.5 times as slow on one thread |
| Sorting each row's few nearest sites | 0.07 | A flat `take` gains a fifth |
| Small trials on one thread | 0.06 | Each takes 3 ms, and under load a wait for threads may take longer |

We also searched `src/` for repeated runs of four lines or more. Among the longest we found imports, signatures and the fields of records, and one repeated guard in `tree/relisting.py`, which is now written once.

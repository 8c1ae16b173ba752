# Figures of releases 0.2.0 to 0.5.0

These two pages were the manual's until 0.7.0, and are kept as they stood. [measuring-0.7.0.md](measuring-0.7.0.md) has the runs that replaced them.

## Performance

The figures on this page are of release 0.3.0, unless they name another one. On one 32-core box with 6.4M x 64 rows, 0.4.0 takes 15.0 to 15.4 s for k = 50,000,
where 0.3.0 takes 14.4 to 17.3 s ([method, and other operations](cost-of-the-fixes.md)).

The *main job* selects k = 50,000 from `bench.corpus`: skewed, overlapping vectors of 64 float32. Times run from submit to
result, at the client, with the default settings, and *cold*: no stored result and no cached task output. The snapshot exists
already.

Unless a section says otherwise, a machine is an 8-core AMD EPYC virtual machine with VNNI and 32 GB, which runs 8 nodes. Between machines they use TLS.
Their network is tunnelled, and carries 160 to 400 MB/s into a machine. The hosts are shared: the same job can differ by half from one hour to the next,
and processors by up to a factor of 2. So 0.3.0 and 0.2.0 ran on the same machines, each with its own copy of the data, and took turns.
The runs of `bench.scale job` are all in `bench/runs/scale.jsonl`.

### 200M points on 1,000 cores

125 machines, and 3 of 4 cores for etcd and the coordinators. `python -m bench.scale job big@v1`, three runs each.
**The main job takes 10.5 s, or 0.82 of 0.2.0's time,** by medians. Its CPU time would fill 3.3 s.

| | Seconds | leaf | merge | root | score | adding up |
|---|---|---|---|---|---|---|
| 0.3.0 | 10.5, 11.4, 10.4 | 1.8 to 2.1 | 1.5 to 2.3 | 2.5 to 2.7 | 3.3 to 3.6 | 0.5 |
| 0.2.0 | 12.9, 12.9, 12.5 | 2.4 to 2.8 | 1.7 to 2.2 | 3.0 to 3.2 | 3.8 to 4.5 | 0.5 to 0.6 |
| CPU seconds, last run: 0.3.0; 0.2.0 | 3,320; 4,080 | 1,090; 1,470 | 263; 373 | 3.9; 5.6 | 1,960; 2,230 | 3; 4 |
| GB pulled: 0.3.0; 0.2.0 | 22; 21 | | 7.5; 6.8 | 0.19; 0.19 | 13.2; 13.2 | 0.9; 0.9 |

The value is 140,952,780.466, which equals that of `bench.scale check`, a separate float64 computation. It is 0.9995 of 0.2.0's. A node held at most 1.5 GB.

**Other values of k,** on an idle cluster (`-k 10 100 1000`). The first runs were the cluster's first jobs, and had to open its connections.

| k | 0.3.0 | 0.2.0 | Value against 0.2.0's |
|---|---|---|---|
| 10 | 3.3, 2.5, 2.2 s | 5.1, 4.3, 3.7 s | 1.008 |
| 100 | 3.7, 2.3, 2.0 s | 4.2, 3.1, 3.6 s | 1.001 |
| 1,000 | 5.3, 3.8, 3.5 s | 5.3, 4.8, 5.1 s | 0.999 |
| 10,000 | 5.5 s | | |
| 200,000 | 24.8 s | | |
| 100, with `--where "source = 's20' and day >= 360"` | 1.5 s | | |

**A snapshot** that needs a new frame (`bench.scale snapshot`) takes 3.3 s after the import, and 4.4, 4.1 and 3.8 s after 20,000 rows were
replaced (`--rewrite 20000`). 0.2.0 takes 7.5 s, and 8.0, 9.1 and 8.9.

**Import** of 53.6 GB of Parquet, with 3 copies, took 96 s, or 560 MB/s, while 0.2.0 imported as much on the same machines. There were 60 importers,
each with a coordinator of its own (`bench.scale files`, then `medoid import`).

**One failure,** 0.3 s into a stage (`bench.scale strike`, one run each). Every run returned the same IDs as without it.

| Paused | 0.3.0 | 0.2.0 |
|---|---|---|
| a machine, in leaf | 10.9 s | 13.6 s |
| in merge | 11.7 s | 14.5 s |
| in score | 12.0 s | 12.2 s |
| *25.6M points on 16 machines:* nothing | 12.2, 10.6, 10.2 s | |
| the root's own machine | 11.0 s | |
| the job's coordinator, in merge; in score | 11.0; 11.4 s | |

A machine that is killed was not timed again: it added 0.8 s to a job of 13.6 s.

**Forty teams,** a few far busier than the rest: `python -m bench.teams big@v1 --seconds 45 --burst 50`, one run. That is 62 jobs in 66 s, or 3,400 an hour.
80% of the jobs have k of at most 1,000, 60% a filter, and 30% take a fresh snapshot. Inserts run throughout. No job shares work with another.

| Seconds | Median | Slowest |
|---|---|---|
| k up to 1,000, filtered | 5.7 | 10.3 |
| k up to 1,000 | 6.3 | 11.3 |
| k of 5,000 to 20,000, filtered | 11.0 | 37.1 |
| the main job, twice | | 23.4 |
| insert of 20 rows | 0.038 | 0.45 |

A filter that keeps 700,000 to 800,000 rows sends them all to one root, which then takes 18 to 25 s on its busy machine.

### 768 dimensions

20M rows of float16 on 16 machines, k = 50,000: `python -m bench.scale job wide@v1 --points 20000000 --dim 768 --dtype float16`.
**The job takes 0.57 of 0.2.0's time,** by medians. 0.3.0's value equals that of `bench.scale check`.

| | Seconds | leaf, merge, root, score: last run | GB to the mergers | A merger's seconds: median, slowest | Value | Snapshot |
|---|---|---|---|---|---|---|
| 0.3.0 | 54.0, 41.6, 40.9 | 5.8, 16.7, 6.1, 12.0 | 25.4 | 2.8, 8.7 | 13,170,481 | 2.3 s |
| 0.2.0 | 77.4, 73.5, 66.1 | 15.7, 22.8, 4.6, 22.5 | 22.2 | 4.8, 8.2 | 13,137,106 | 3.4 s |

The median merger waits 7 s for its box's memory. 99M rows on 125 machines were not timed again: before the last work on speed they took 29 and 31 s, and sent the mergers 37 GB.

### Prediction for 800 machines

Nothing in this table was run. `python -m bench.model --dim 768 --cores 8` runs the real driver on a simulated clock. Its costs are fitted to 2B x 64 on 496 machines of one core, where the job took 52 to 54 s.
The costs at 768 dimensions are scaled from single tasks.

| Seconds for k = 50,000 of 2B rows of float16, in 10,000 partitions | 1 core on each machine | 2 | 8 | CPU seconds |
|---|---|---|---|---|
| 64 dimensions | 37 to 38 | 21 to 23 | 12 to 14 | 19,000 |
| 768 dimensions | 155 to 163 | 83 to 88 | 40 to 43 | 84,000 |

The model assumes that the rows are in the page cache. At 768 dimensions that takes 4 GB on each machine, and the root needs `--memory 3.2G` on at least one.

### Jobs that share a box

1.6M points on a cluster of one machine. Each figure is given for three machines. **Alone, k = 50,000 takes 1.04 to 1.17 times as long as in 0.2.0,** because of its mergers.

| Seconds | 0.3.0 | 0.2.0 |
|---|---|---|
| alone (`bench.scale job`): k = 100 | 1.6, 1.3, 1.4 | 1.9, 2.7, 1.8 |
| k = 1,000 | 2.7, 2.9, 2.9 | 3.4, 4.1, 3.1 |
| k = 50,000 | 11.0, 12.7, 10.5 | 10.6, 11.4, 9.0 |
| k = 50,000 beside four endless streams of k = 100, as in `bench.sharing` | 31, 33, 28 | 17, 21, 17 |
| the median of those small jobs | 3.5, 4.2, 3.6 | 7.4, 9.4, 9.5 |

A burst is `python -m bench.teams big@v1 --points 1600000 --per-hour 0 --seconds 40 --burst N --hubs 2`, with a seed for each machine. The searches for hubs and the main jobs are the large ones.

| The slowest job's seconds | | k up to 1,000 | on under 40,000 rows | the main job |
|---|---|---|---|---|
| 28 jobs | 0.3.0 | 8, 8, 9 | 3, 5, 6 | 12, 22, 25 |
| | 0.2.0 | 11, 27, 26 | 11, 21, 19 | 17, 27, 23 |
| 49 jobs | 0.3.0 | 14, 27, 12 | 11, 22, 5 | 57, 64, 38 |
| | 0.2.0 | 50, 56, 48 | 47, 45, 48 | 22, 45, 34 |

### Beside the peers

This section and the next ran on a quiet 32-core AMD EPYC with AVX2 only.

**In process, against k-means** followed by the point nearest to each centre: the jobs of `python -m bench.rivals centres --points N --dim D`,
with k = 1,000. Each had a process and a core of its own, and all twelve ran side by side, three times.
The peers neither rank nor score their picks, of which SuperKMeans repeats 2 to 5%, and FAISS up to 1.2%. The shares come from NumPy, in float32.

| Seconds | 200,000 x 64 | 100,000 x 768 | 1M x 384 | Share of medoid's gain over random |
|---|---|---|---|---|
| medoid | 4.7, 4.7, 4.2 | 15.5, 15.6, 16.5 | 43.3, 44.1, 38.3 | 1 |
| medoid 0.2.0 | 3.9, 4.0, 3.6 | 15.0, 15.4, 14.2 | 79.0, 80.3, 77.0 | 0.99, 0.97, 1.02 |
| hierarchical SuperKMeans 0.2.0 | 0.7, 0.8, 0.8 | 4.4, 4.8, 4.8 | 21.7, 22.4, 21.0 | 0.59, 0.52, 0.60 |
| FAISS 1.16.1 k-means | 10.6, 11.8, 12.4 | 46.9, 48.0, 49.1 | 69.9, 70.7, 72.8 | 0.81, 0.86, 0.93 |

**SuperKMeans is faster at every size, by 2 to 6 times. medoid 0.2.0 is faster at the two smaller sizes, and gains 2% more at the largest.**

**Against scoring alone.** NumPy needs 31 s just to find each point's float32 maximum over 50,000 picks, for the 6.4M points of the next section.
That is 2.2 times medoid's whole job. It is one run of the NumPy part of `python -m bench.rivals scoring`, with a process on each core.

`python -m bench.rivals kmeans|apricot` were not run again on 0.3.0. [The journal](fewer-edges.md#whole-jobs) has their earlier figures.

### One box

**A cluster, against 0.2.0,** with a node for each partition. The two took turns. The values were not checked separately.

    python -m bench.job --points 6400000 --data-seed 90817 -k 100 1000 2500 10000 50000 --no-check
    python -m bench.job --points 1600000 --dim 768 --dtype float16 --data long-tail --data-seed 90817 --no-check

| | Seconds | 0.2.0's | Ratio of medians | leaf, merge, root, score: medians | 0.2.0's | Value against 0.2.0's |
|---|---|---|---|---|---|---|
| *6.4M x 64, 32 partitions:* k = 100 | 1.8, 1.8, 1.7 | 3.2, 2.6, 2.3 | 0.71 | 0.6, none, 0.8, 0.2 | 0.8, none, 1.3, 0.3 | 1.0033 |
| k = 1,000 | 3.5, 3.0, 3.0 | 5.3, 4.5, 4.5 | 0.68 | 1.4, 0.6, 0.4, 0.5 | 1.6, 0.5, 1.7, 0.6 | 0.9997 |
| k = 2,500 | 5.5, 5.0, 4.9 | 11.3, 9.9, 9.6 | 0.50 | 2.0, 1.3, 0.7, 0.8 | 3.0, 1.3, 4.6, 1.0 | 0.9985 |
| k = 10,000 | 9.1, 8.0, 8.5 | 15.0, 12.6, 13.6 | 0.63 | 3.5, 1.6, 1.0, 2.1 | 5.0, 3.7, 2.0, 2.7 | 0.9996 |
| k = 50,000 | 13.5, 14.0, 14.9 | 23.7, 21.2, 23.3 | 0.60 | 2.7, 3.4, 1.3, 6.3 | 6.3, 6.1, 1.6, 8.8 | 1.0000 |
| the snapshot | 2.1, 2.2, 1.3 | 3.0, 3.2, 2.5 | 0.69 | | | |
| *1.6M x 768, 8 partitions:* k = 50,000 | 35.8, 33.8, 34.6 | 68.5, 71.3, 67.1 | 0.51 | 7.0, 17.1, 3.0, 7.2 | 13.3, 19.6, 8.3, 26.6 | 1.0270 |
| the snapshot | 3.1, 2.9, 3.2 | 2.9, 2.9, 2.7 | 1.06 | | | |

**0.2.0's value is higher from k = 1,000 to 10,000, by up to 0.15%, and its wide snapshot is a little faster.** Its time for the wide job varies much with the data:
with `--data-seed 4417`, shortly before the final code, the ratio was 0.61.

**`select --from`** of 1M x 64 with k = 1,000 (`python -m bench.threads`), from the start of the command to its end:

| Cores | 1 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| Seconds | 11.8, 10.9, 12.1 | 5.7, 5.4, 5.6 | 4.9, 4.9, 5.0 | 4.5, 4.3, 4.2 | 4.4, 4.9, 4.5 |

Starting and reading take about 1.1 s of each. One process gains little past 8 cores, and nothing past 16.

## Speed of the scoring pass

Every job ends by scoring its picks on every row, so this pass is the floor under a job's time.

An integer screen with a proven error bound rules out nearly all pairs of a point and a pick, and float64 decides the rest.
Long rows meet the first picks a block at a time, so that a row is read from memory once.
In a long pass, the screen looks at the data's main axes first, and at more of them only for the pairs that are left. The
fastest kernel that the CPU has is chosen at run time; all give the same bits.

### One partition on one core

    python -m bench.scoring --dims 64
    python -m bench.scoring --dims 768 --type float16 --data corpus,uniform,FILE.npy --peer-points 8192

CPU seconds for 200,000 points and 50,000 picks, which were selected from 470,000 to 8 million other rows (the command
takes 500,000; with no clusters they are random). The long tails and the embeddings are the panel's data.
NumPy's BLAS computes only each point's float32 maximum, and was timed on some of the points and scaled up. medoid
also gives exact values and every pick's gain.

| data | dimensions | BLAS | medoid, VNNI | medoid, AVX2 |
|---|---|---|---|---|
| benchmark corpus | 64 | 19 | 1.8 | 3.7 |
| long tail | 64 | 17 | 1.2 | 2.5 |
| no clusters | 64 | 16 | 2.2 | 4.9 |
| uncentred, three long axes | 64 | 17 | 1.6 | 4.2 |
| near copies of 20,000 vectors | 64 | 19 | 1.4 | 2.7 |
| near copies of 10 vectors | 64 | 17 | 0.6 | 1.1 |
| sentence embeddings | 384 | 90 | 4.3 | 11.5 |
| token embeddings | 384 | 92 | 3.9 | 10.2 |
| long tail | 768 | 172 | 6.3 | 14.8 |
| benchmark corpus | 768 | 174 | 7.9 | 19.2 |
| no clusters | 768 | 210 | 26 | 78 |

One run each (the first row: medians of four), on a fully loaded 32-core AMD EPYC (Zen 5) virtual machine, where the same run
can differ by half. The integer products are about half of a pass, and run at the CPU's peak rate. The VNNI kernel saves a quarter
of its multiplications in a way that pays only on AMD's cores.

### Few picks

CPU seconds for 200,000 points of the benchmark corpus, the best of three on the same machine. Reading and checking the
partition's files adds 5 to 25 ms at 64 dimensions, and 20 to 75 ms at 768, also for a filter that keeps few rows.

| dimensions | kernel | k = 1 | k = 100 | k = 1,000 | BLAS, k = 1,000 |
|---|---|---|---|---|---|
| 64 | VNNI | 0.01 | 0.07 | 0.15 | 0.36 |
| 64 | AVX2 | 0.02 | 0.12 | 0.29 | |
| 768, float16 | VNNI | 0.04 | 0.32 | 0.81 | 3.47 |
| 768, float16 | AVX2 | 0.06 | 0.62 | 1.84 | |

### With AMX

    python -m bench.partition

This times a partition's leaf and its scoring on each kernel. These are CPU seconds of scoring in release 0.5.0, on a busy Xeon, from one run.

| dimensions | kernel | k = 100 | k = 1,000 | k = 50,000 |
|---|---|---|---|---|
| 64, float16 | VNNI | 0.08 | 0.16 | 2.2 |
| 64, float16 | AMX | 0.08 | 0.14 | 1.2 |
| 768, float16 | VNNI | 0.61 | 1.4 | 12.5 |
| 768, float16 | AMX | 0.67 | 1.0 | 5.4 |

### What makes it slower

The answer is always exact, but more pairs reach float64 when distances span many orders of magnitude. The slowest such
data that we found is `rbf` on vectors whose lengths differ by factors of thousands: 10 to 20 times the usual time.

The other measurements on this page are of release 0.3.0 or earlier.

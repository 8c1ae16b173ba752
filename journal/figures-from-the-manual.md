# Figures that the users' pages once held

Until a9a5a6c2, each page of the manual carried its own measurements. The manual now has figures only in
[performance.md](../docs/performance.md) and [quality.md](../docs/quality.md), and only of the present code. The older ones are kept here as they
stood, since some have no other record. Each section says which release it measured, where the page did.

## The README

The first is of this release, and the others are of 0.3.0.

- **Scale.** 50,000 of 2 billion points of 768 dimensions, on 992 cores: 162 s from submit to result, exact scoring included.
- **Speed.** 50,000 of 200M points of 64 dimensions, on 1,000 cores: 10.4 to 11.4 s.
- **Quality.** On held-out jobs the median subset closes all of the gap from a random subset to greedy, and the worst 0.94 of it.

On one core with AVX2, for k = 1,000, beside k-means followed by the point nearest to each centre
(method):

| | 200,000 x 64 | 100,000 x 768 | 1M x 384 | share of medoid's gain over a random subset |
|---|---|---|---|---|
| `medoid.select` | 4.7 s | 16 s | 43 s | 1 |
| hierarchical SuperKMeans | 0.8 s | 4.8 s | 22 s | 0.52 to 0.60 |
| FAISS k-means | 12 s | 48 s | 71 s | 0.81 to 0.93 |

**SuperKMeans is 2 to 6 times as fast.** medoid's time includes ranking and exact scoring. The gain and the gap closed measure medoid's
own objective, which k-means does not aim at. For training a classifier, on the one
data set tried, medoid about ties with k-means.

## Each feature through each interface

Each feature through the command line, Python and curl, with the command's own peak memory. Jobs are cold, on 32 float16 values a row, with k = 1,000 unless stated.

| feature | 100,000 rows: CLI / Python / HTTP, s | CLI, MB | 2M rows: CLI / Python / HTTP, s | CLI, MB |
|---|---|---|---|---|
| import and snapshot | 2.0 / 0.75 / 0.47 | 148 | 5.0 / 2.9 / 3.1 | 458 |
| select, k = 1,000 | 1.3 / 0.75 / 0.73 | 100 | 4.7 / 4.3 / 4.3 | 100 |
| select, k = 50,000 | 2.3 / 1.9 / 1.8 | 104 | 26 / 29 / 26 | 105 |
| `--where`, 9% of the rows | 0.77 / 0.29 / 0.23 | 100 | 2.6 / 1.7 / 1.7 | 99 |
| `--given` 1,000 | 1.1 / 0.59 / 0.63 | 105 | 5.7 / 5.2 / 5.2 | 104 |
| `--exclude` 10% of the rows | 1.1 / 0.59 / 0.62 | 104 | 5.5 / 4.6 / 4.7 | 123 |
| `--weight` | 1.1 / 0.65 / 0.73 | 100 | 5.5 / 4.8 / 5.0 | 99 |
| `--columns` | 1.2 / 0.67 / 0.73 | 100 | 5.6 / 5.6 / 5.0 | 102 |
| `--columns vector` | 1.2 / 0.70 / 0.65 | 104 | 5.5 / 4.8 / 4.7 | 104 |
| `--balance`, 365 equal groups | 0.78 / 0.20 / 0.23 | 100 | 3.4 / 2.7 / 2.7 | 101 |
| `--balance`, 1,000 Zipf-sized groups | 0.69 / 0.26 / 0.27 | 101 | 2.0 / 1.4 / 1.5 | 101 |
| `--stratify`, the same groups | 1.2 / 0.71 / 0.70 | 100 | 3.9 / 2.9 / 3.0 | 100 |
| `--stratify`, 40 uneven groups | 1.2 / 0.94 / 1.0 | 100 | 4.6 / 4.4 / 3.7 | 100 |
| `--represent` 0.3% of the rows | 0.88 / 0.39 / 0.32 | 98 | 1.4 / 1.1 / 1.1 | 101 |
| `--represent-ids` 1,000 | 0.76 / 0.25 / 0.31 | 103 | 1.3 / 0.83 / 0.85 | 104 |
| `--candidates-ids` 10% of the rows | 1.3 / 0.65 / 0.66 | 104 | 3.3 / 2.5 / 2.4 | 122 |
| `--represent` those rows | 1.1 / 0.53 / 0.54 | 101 | 2.9 / 2.6 / 2.6 | 99 |
| `--balance` with 1,000 given | 1.1 / 0.55 / 0.60 | 104 | 2.9 / 2.6 / 2.6 | 103 |
| `--gamma auto` | 1.3 / 0.82 / 0.97 | 101 | 5.2 / 4.4 / 4.3 | 100 |
| `--threshold auto` | 1.3 / 0.74 / 0.77 | 98 | 4.9 / 4.9 / 4.5 | 98 |
| `--allow-missing-given`, a tenth gone | 1.0 / 0.62 / 0.71 | 104 | 5.1 / 4.5 / 4.8 | 104 |
| `--min-gain`, the median gain | 1.6 / 0.85 / 0.94 | 97 | 5.4 / 4.8 / 5.2 | 98 |
| score 1,000 | 0.73 / 0.17 / 0.19 | 100 | 1.2 / 0.64 / 0.68 | 102 |
| assignments (HTTP: JSON lines) | 0.66 / 0.13 / 0.16 | 113 | 1.4 / 0.91 / 1.0 | 114 |
| other columns of a finished job | 0.70 / 0.13 / 0.14 | 109 | 1.0 / 0.59 / 0.59 | 108 |
| report `--text-column` | 0.69 / 0.16 / 0.14 | 93 | 1.1 / 0.66 / 0.62 | 93 |
| report | 0.68 / 0.07 / 0.03 | 100 | 0.54 / 0.08 / 0.03 | 101 |
| report `--image-column` | 0.73 / 0.18 / 0.20 | 94 | 1.0 / 0.60 / 0.61 | 93 |
| report from a Parquet file | 0.71 / 0.08 / - | 105 | 0.49 / 0.04 / - | 105 |
| jobs keep | 0.62 / 0.03 / 0.03 | 94 | 0.51 / 0.03 / 0.03 | 92 |
| select --from | 1.6 / 0.92 / - | 217 | 6.4 / 5.8 / - | 941 |
| delete 1,000 | 0.59 / 0.04 / 0.04 | 100 | 0.45 / 0.04 / 0.04 | 102 |
| describe | 0.72 / 0.06 / 0.06 | 91 | 0.52 / 0.15 / 0.16 | 91 |

One run each of `python -m bench.features --points N --nodes 4`, on 4 cores of a busy AMD EPYC with VNNI. The command line adds its start-up, about 0.6 s.
`select --from` holds every row in memory, twice while it sorts them; a cluster does not. What its tasks hand on goes to `TMPDIR` once it fills half of the free memory.

The measurements on this page are of release 0.3.0 or earlier.

## A classifier on long-tailed data

`python -m bench.long_tail`: Fashion-MNIST (Xiao, Rasul and Vollgraf), embedded by ResNet-18, with classes cut to between 6,000 and 60 images.
A classifier is trained on each subset and tested on 9,000 other images of all classes alike. Mean and standard deviation of five trials.

| accuracy, % | k = 100, 1-NN | k = 100, logistic | k = 500, 1-NN | k = 500, logistic |
|---|---|---|---|---|
| random | 39.5 ± 2.7 | 41.2 ± 1.9 | 49.6 ± 1.4 | 53.2 ± 0.7 |
| stratified random | 41.5 ± 2.8 | 42.3 ± 2.4 | 49.9 ± 2.1 | 54.0 ± 2.8 |
| balanced random | 55.3 ± 0.6 | 63.3 ± 1.8 | 62.4 ± 0.9 | 70.4 ± 1.1 |
| k-means | 50.6 ± 3.0 | 50.9 ± 3.7 | 56.1 ± 2.4 | 57.8 ± 2.3 |
| k-means in each class, balanced | 63.6 ± 0.3 | 69.3 ± 0.7 | 65.4 ± 0.5 | 72.1 ± 0.7 |
| medoid | 48.9 ± 1.0 | 48.4 ± 2.8 | 56.5 ± 2.5 | 58.3 ± 3.3 |
| medoid `--stratify` | 52.5 ± 2.1 | 50.5 ± 1.7 | 58.0 ± 1.8 | 58.5 ± 1.4 |
| medoid `--balance` | 65.2 ± 0.2 | 70.3 ± 0.5 | 66.2 ± 0.7 | 72.4 ± 0.3 |
| medoid `--represent` 1,000 unlabelled test images | 56.9 ± 0.5 | 59.8 ± 1.1 | 60.5 ± 1.3 | 64.8 ± 2.0 |

## Groups, targets and rows to avoid

`python -m bench.curating`, in process, on the synthetic corpus with 64 dimensions (32 for groups at 10M rows). Each figure is the gain over random picks, against a script's.

| job | the script | rows | k | gain |
|---|---|---|---|---|
| `--balance`, 1,000 Zipf-sized groups | a job for each group | 100,000 | 10,000 | 1.002 |
| | | 10M | 10,000 | 1.006 |
| `--stratify`, the same groups | | either | 10,000 | 1.000 |
| a target of 0.1% of the rows | select inside it, then take each pick's nearest candidate | 100,000 | 20 | 1.68 |
| | | 10M | 1,000 | 1.38 |
| the same, with a pick for each of its rows | | 3M | 3,000 | 1.000 |
| a target of half of the rows | | 3M | 1,000 | 1.16 |

On data with no structure at all, such as uniform noise, a group may reach only 0.91 of its own job's gain.

With 100,000 of 1.5M rows of 64 numbers to avoid, a job with k = 1,000 took 27 CPU s, and 25 with 100 groups. The plain job took 13. Each is one run on a busy machine.

Through each interface, from `python -m bench.features --points N --nodes 4`: cold jobs with k = 1,000, on 32 float16 values a row. One run each on 4 cores of a busy
machine, where the same job's time varied by a third. cli.md has the other features.

| feature | 100,000 rows: CLI / Python / HTTP, s | 10M rows: CLI / Python / HTTP, s |
|---|---|---|
| the plain job | 1.4 / 0.80 / 0.78 | 15 / 15 / 13 |
| `--columns vector` | 1.3 / 0.80 / 0.82 | 14 / 13 / 13 |
| other columns of a finished job | 0.61 / 0.11 / 0.13 | 3.1 / 2.6 / 2.6 |
| report `--text-column` | 0.74 / 0.19 / 0.16 | 3.2 / 2.6 / 2.8 |
| `--represent-ids`, 1,000 | 0.86 / 0.27 / 0.26 | 3.9 / 3.2 / 3.4 |
| `--candidates-ids`, 10% of the rows | 1.3 / 0.65 / 0.65 | 12 / 12 / 12 |
| `--balance`, 40 groups with 1,000 given | 2.1 / 0.77 / 0.77 | 9.7 / 9.2 / 8.9 |
| `--balance`, 365 groups | 0.81 / 0.26 / 0.25 | 10 / 10 / 9.6 |
| `--represent` those rows | 1.0 / 0.60 / 0.63 | 11 / 11 / 10 |

Groups with up to 64 picks under `cosine` or `rbf` are the
quickest, as one call searches them all. Any other group of more than about 1,000 rows has a search of its own.

The measurements on this page are of release 0.3.0 or earlier.

## dedup and match

`python -m bench.dedup` compares the job with greedy on every pair, and with SemDeDup's method on FAISS. On 300,000 phrases embedded by MiniLM, with one core of a Xeon and the kernel `vnni`:

| Threshold | Method | Kept, against greedy | Dropped rows with no kept copy | Kept rows with one | CPU seconds |
|---|---|---|---|---|---|
| 0.95 | `dedup` | 1.000 | 0 | 26 | 12 to 14 |
| | SemDeDup | 1.001 | 99 | 644 | 66 to 81 |
| 0.85 | `dedup` | 1.005 | 0 | 2,165 | 13 to 14 |
| | SemDeDup | 1.028 | 1,859 | 11,748 | 59 to 73 |

A threshold so low that unrelated rows pass it reaches across many regions. If the rows are too many for one region, the job then keeps far more than it need: regions kept 2.5 times as many as one task, on 600,000 random vectors of 24 numbers at 0.71.

`python -m bench.verdicts --growth` gives these CPU seconds for each million synthetic rows.

| Rows | `dedup` | `match --above`, against 10,000 | `match --top` |
|---|---|---|---|
| 1M to 10M x 64 | 12 to 13 | 2 | 5 |
| 500,000 x 768 | 105 | 10 | 40 |

On 52 machines of one core, `dedup` of 130M x 64 took 144 s. Past 17 million rows, the cost of `dedup` for each row grows as √n. That of `match` follows the rows to match against.

## downsample

`python -m bench.downsample` gives the share of the gap that the job closes, from a random subset's value to that of greedy on every pair. Swaps can take it past 1.

| Rows | 1% kept | 10% | 30% | 50% |
|---|---|---|---|---|
| 70,000 images by ResNet-18 | 1.00 | 1.02 | 1.02 | 1.02 |
| 200,000 phrases by MiniLM | 0.97 | 0.99 | 1.01 | 1.02 |
| the same, with `--districts 16` | 0.92 | 0.92 | 0.91 | 0.94 |
| 100,000 random vectors of 64 numbers | 0.75 | 1.00 | 1.03 | 1.01 |
| the same, with `--districts 16` | 0.59 | 0.67 | 0.64 | 0.55 |

The share falls as regions and districts multiply. With 80,000 phrases cut into 160 regions and about 40 districts it is 0.82 to 0.91, and on random vectors that are cut as finely 0.26 to 0.44. Quality has not been measured past 1.5 million rows.

Keeping 30% takes 120 to 160 CPU seconds for each million rows of 64 numbers, from 1M to 4M rows. It takes about 75 for 384 numbers, whose regions are smaller. That is 2 to 12 times the cost of `dedup`.

`python -m bench.long_tail --keep 1 10 30 50` trains classifiers on a share of long-tailed data. `downsample` beats a random subset at 1 and 10%. From 30% on, the difference is about the spread between trials, or less.

| accuracy, % | 1% | 10% | 30% | 50% | all rows |
|---|---|---|---|---|---|
| 1-NN, random | 43.7 ± 2.9 | 55.2 ± 1.3 | 60.2 ± 1.8 | 62.2 ± 1.8 | 64.2 |
| 1-NN, `downsample` | 51.8 ± 2.0 | 59.9 ± 2.2 | 62.2 ± 1.5 | 62.7 ± 1.7 | |
| logistic, random | 45.2 ± 3.1 | 62.1 ± 1.2 | 68.0 ± 1.4 | 70.1 ± 1.5 | 71.4 |
| logistic, `downsample` | 52.1 ± 2.5 | 65.1 ± 3.1 | 68.9 ± 2.1 | 69.6 ± 2.5 | |

## Reading files

Files are read in batches of about 16 MiB, and a Parquet file's texts 256 rows at a time. CSV and JSON are read twice: first to count the rows and decide the types.
These are the times to read and check one file of 1,000,000 rows of 64 values on one thread, from the page cache:

| format | MB | seconds | peak MiB of the process |
|---|---|---|---|
| `.npy`, float16, with Parquet | 128 | 0.15 | 198 |
| `.npz`, float16, with Parquet | 128 | 0.26 | 189 |
| `.fvecs`, with Parquet | 260 | 0.22 | 242 |
| `.parquet`, float32 lists | 265 | 0.39 | 261 |
| `.csv`, a column for each value | 614 | 6.5 | 472 |
| `.csv`, one cell | 679 | 7.0 | 446 |
| `.jsonl` | 638 | 16 | 290 |

One run of `python -m bench.readers 1000000` with release 0.3.0 or earlier, on a busy AMD EPYC.

## Exports

2,000,000 rows of 64 float16 with attributes (281 MB of files) export in 1.9 s with a peak of 513 MB, and import in 3.8 s. Those are medians of three
runs of `python -m bench.export --points 2000000 --nodes 4`, on 4 cores of a busy AMD EPYC.

The measurements on this page are of release 0.3.0 or earlier.

## Single figures

- The tutorial's next batch, with `--given` and `--weight`, raised a classifier's accuracy by 0.7 points more than 200 random images did. `--given` alone raised it by 0.2
  (`python -m bench.next_batch`, 30 trials, each ± 0.15 or less).
- A list with a least gain was within about a tenth of the length of exact greedy's with the same stop, and had at least 0.96 of its value (`python -m experiments.least_gain`).
- For a large k, a refresh took a quarter to a third of the work of a cold job.
- After 1% of change, `dedup --update` of a million rows or more took about a quarter of the whole job's time.
- A purge took about 35 s, plus the time to rewrite the files that held the rows, at up to 40 MB/s a machine.
- In 0.2.0 each coordinator passed on about 200 MB/s of clients' imports (`python -m bench.importing --gigabytes 5 --importers 25 --nodes 18 --partitions 100`, on a 32-core AMD EPYC).
  Past about a hundred importers on three coordinators, some parts were sent twice.

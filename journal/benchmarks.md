# Designing the benchmarks

The benchmarks have to catch two easy ways of fooling ourselves: data on which any method looks good, and a
checker that repeats the product's own mistake.

## Generated data: every row is a function of its number

The largest run has 200M rows, made by many machines, and its check needs the vectors of 50,000 scattered picks.

| option | verdict |
|---|---|
| One random stream | A machine cannot start in the middle. |
| A seed for each block of rows | Parts are independent, but 50,000 picks touch 87% of the 24,400 blocks of 8,192 rows, so fetching the picks would make most of the data again. |
| A hash of (seed, purpose, row), and a table of 65,536 normal quantiles | Chosen. Any row costs the same: 0.48 s for 500,000 rows of 64 dimensions on one core. |

No BLAS call or vectorised `exp` or `pow` is used, as their last bits depend on the CPU. Skew comes from raising a
uniform number to the fourth power by two multiplications. Planted instances use the same hash for a group's centre,
so 50M topics need no table of centres.

Well-separated clusters would flatter both quality and speed, since a search skips nearly all of them. In the timing
corpus, topics, subtopics and details share one table of concepts and have random strengths, so clusters overlap. The
test of realism was the mean cosine to the nearest of k random points:

| k | real text, 64 dimensions | first attempt | with a steeper spectrum and less noise |
|---|---|---|---|
| about 170 | 0.47 | 0.38 | 0.42 |
| 2,600 | 0.61 | 0.49 | 0.54 |
| 50,000 | | 0.59 | 0.64 |

The first attempt was close to pure noise. The corpus is still less clustered than the text, so it prunes less well.

## The checker

Float64 over all pairs is too slow at 20M x 50,000, and float32 alone misses the 1e-9 of the promise. The checker keeps
only each point's float32 maximum over every tile of 256 picks, and redoes in float64 the tiles within a proven margin of
the best one. That is usually one tile in 200. It needs no `argmax` or comparison over all pairs, so it runs close to
the speed of the matrix product: 32,768 x 50,000 x 64 took 2.3 s on one core, or 92 GFLOP/s.

## The yardstick

Gap closed divides by (greedy - random), which is a few percent of the value, so the yardstick must be real greedy and
not another approximation. Lazy greedy does not make that cheap. Counted in passes over all pairs, on 16,758 text points:

| picks so far | 1 | 10 | 100 | 1,000 |
|---|---|---|---|---|
| cosine | 1.0 | 3.3 | 6.3 | 9.2 |
| rbf | 1.0 | 3.6 | 6.1 | 8.7 |
| coverage | 1.0 | 1.0 | 1.2 | 1.9 |

That is three more passes for each tenfold k, and one pass over 4M points has 1.6e13 pairs. So the values are computed
once and stored. One run to the largest k gives every smaller k as a prefix.

The plan was a GPU, whose tensor cores multiply float16 vectors exactly. None was to be had, and its kernel never ran
(`bench/greedy_gpu.py` at commit 82fa1e8). So there are three tiers on CPUs:

| data | yardstick | cost |
|---|---|---|
| thinned to 30,000 to 134,000 rows | exact greedy | 1 to 4 minutes on one core for most objectives |
| 70,000 to 670,000 rows | exact greedy, with threads over the points | 4 to 15 minutes on 8 cores for each objective at 400,000 x 64 |
| 2M and 4M rows | screened greedy | plain greedy would take about 140 core-hours for each objective at 4M |

An int8 kernel would have been faster, but no longer exact, and too like the code under test.

Screened greedy sums a candidate's gain over a growing prefix of the shuffled points, and stops once an upper confidence
bound has fallen far enough. Only a gain summed over all points can win. It saved less than we guessed. We expected about
200 pairs for each candidate and pick, and counted 3,000 (15,000 candidates, 300,000 points, k = 100). The two step
sizes hardly mattered: 304,000 to 352,000 pairs a candidate over four settings. The cost grows with k rather than with
the points, so it pays only where the points are many thousand times k. That is why the multi-million jobs stop at a
small k, and why a 9M-point set with k = 50,000 was dropped. On 4M points, k = 100 took 4 to 10 minutes of 8 cores.
Against exact greedy on 64 thinned jobs, its gap closed was within 0.0001 of 1 in 46, and from 0.998 to 1.006 in all.

Stored values are tied to the data by a fingerprint compared to 1e-5, not by a hash: an embedding model's last bits may
differ between CPUs, and a hash would then discard values that are still right.

## Real proportions on small data

A test with 8 partitions of 50,000 points and k = 100 gives each leaf 500 points a pick, and hides the real difficulty:
at full size there are 4. So the partition count follows from k, as points / 4k. For the same reason each job runs again
with the merge capacity scaled down, as the default would give most of them a single merger. Only the 2M and 4M sets pass the
default capacity unaided.

The scaled runs are where the misses are. On the thinned sets at commit e32da55 no default job was under 0.93, and 18 of
108 scaled ones were under 0.90. A suite with the defaults alone would have said nothing of the tree.
Thinning hid a miss too: `coverage` on `uniform` closed 0.98 of the gap at 80,000 rows, and 0.66 to 0.74 at 400,000.

## Fair rivals

FAISS 1.16.1 ships OpenBLAS 0.3.15, which takes this Xeon for a Prescott, while NumPy's copy picks SkylakeX. `bench/blas.py`
sets the kernel before FAISS loads, and `bench.rivals` prints both libraries' choices. Our first scoring table missed this, and had
FAISS at 50 s where it needs 13 to 18. The float32 scorers get a process
for each core with its share already in memory, and only their arithmetic is timed. Apricot runs on an exact graph and on an
HNSW one, since a user in a hurry would build the second.

## Placement by source without a switch in the product

Showing the collapse that hashing prevents needs a bad placement. An option for it would be a trap for users. The
benchmark instead searches for IDs that hash to the partition it wants, and calls the ordinary `select`.

We expected the collapse to show with the default settings. It did not: every instance reached 1.000, because leaves
with room to spare send far more than k picks. With the capacity cut until they send exactly k, placement by source gives
the 2/m of the theory (0.062 with 32 sources, 0.002 with 1,000), and hashing gives 1.000.

That was algorithm version 1 (commit 7e236bb). Under version 2 the benchmark gives 1.000 in every cell, so it no longer shows the collapse.
We did not trace why. Probably the leaves' picks earn too little on these instances to be trusted, so that they send more than k whatever the capacity.

## The whole suite under algorithm version 1

At commit 420c9a8, when the only large sets were `corpus4m` and `sheets2m`. [quality.md](../docs/quality.md) has version 2's figures.

| tuning data | jobs | median | under 0.90 | worst | worst job |
|---|---|---|---|---|---|
| medoid, region | 138 | 1.003 | 3 | 0.857 | `uniform` rbf, k = 1,500 |
| of those, in three rounds | 6 | 0.993 | 0 | 0.937 | `corpus4m` coverage, k = 1,000 |
| medoid, region-scaled | 138 | 0.974 | 26 | 0.193 | `uniform` coverage, k = 100 |
| medoid, hash | 138 | 0.985 | 18 | 0.473 | `uniform` coverage, k = 1,500 |
| medoid, hash-scaled | 138 | 0.918 | 55 | 0.157 | `uniform` coverage, k = 100 |
| greedy on a sample | 138 | 0.492 | 138 | 0.007 | `uniform` coverage, k = 100 |
| FAISS k-means | 135 | 0.735 | 118 | -0.019 | `uniform/5` coverage, k = 20 |
| the papers' merge | 132 | 0.430 | 131 | -0.019 | `uniform` cosine, k = 100 |

| held-out data | jobs | median | under 0.90 | worst | worst job |
|---|---|---|---|---|---|
| medoid, region | 72 | 1.012 | 0 | 0.912 | `sheets2m` coverage, k = 500 |
| of those, in three rounds | 6 | 0.931 | 0 | 0.912 | `sheets2m` coverage, k = 500 |
| medoid, region-scaled | 72 | 0.954 | 8 | 0.683 | `text384` coverage, k = 5,000 |
| medoid, hash | 72 | 0.965 | 9 | 0.694 | `text384` coverage, k = 5,000 |
| medoid, hash-scaled | 72 | 0.894 | 37 | 0.669 | `text384` coverage, k = 5,000 |
| greedy on a sample | 72 | 0.422 | 72 | -0.008 | `images512` rbf, k = 2,000 |
| FAISS k-means | 69 | 0.741 | 57 | -0.067 | `sheets2m/25` coverage, k = 20 |
| the papers' merge | 69 | 0.394 | 67 | 0.028 | `sheets2m/25` rbf, k = 20 |

The aim is a median of 0.97 and no job under 0.90. With the default settings the median is met, and three jobs fall
short, at 0.86 to 0.90. All three are on `uniform`, which has no clusters, so that greedy is only 1 to 4% above a random subset.

Only the 2M and 4M sets take three rounds by default, and their yardsticks stop at k = 1,000. The six held-out jobs among
them have a median under the aim. For a larger k through the tree the scaled rows are the only evidence, and they too are
under it on held-out data. So at the full size expect about 0.95 rather than 1.0, and less for `coverage` or for data with
no clusters.

`sheets2m` is not strictly held out for `coverage`: a fault was diagnosed on another seed of its generator.

## What version 2 changed in it

At f321d83, 239 of the 240 jobs were run with the default routing. `uniform` is still the weak spot, now with four jobs under 0.90 where there were three.
`hash` was run on held-out data only, and not for five of its large `coverage` jobs. Under a million rows it gives the default's figures, as every row goes to the root.
`region-scaled` was run on the thinned held-out sets only, and `hash-scaled` not at all.

Running the suite found a cost that no timing benchmark had: `tokens768` under `coverage`, 3 GB of vectors, took 56 GB in process. Its picks earn
too little to rule out hubs, so a million sampled rows went as float32 to 7.6 of the 8 regions. With the sample capped by its numbers, the job
takes 17 GB and closes 0.98 of the gap.

# Making the tree cheaper

## The problem

The core-set tree halved the main job, but its root took 2.5 s of 9.4 while 124 machines idled. It was also slower than 0.1.0 for small k,
and for few rows a pick, which is what one box has. Profiles of single tasks gave the order of work.

Figures are from `python -m experiments.core_sets` on `bench.corpus`, one seed unless said, on 8 cores. CPU seconds varied by a third
between machines, so compare within a table. Losses are in gap closed.

## The root of edges

| 40M edges, k = 50,000 | greedy, s: 8 threads; 1 | value |
|---|---|---|
| exact lazy greedy | 0.85; 2.3 | 10096.65 |
| any pick within a sixteenth of the best, with no heap | 0.59; 1.6 | 10096.61 |
| within a quarter; a half | 0.73; 1.9, and 0.86; 1.8 | 10096.37, 10091.56 |
| **a sixteenth, and rows fetched in a loop of their own** | 0.42; 1.2 | 10096.61 |

The last was the surprise. The loop that drops dead edges stores to a place that depends on each fetch, so the misses did not overlap.
Huge pages for the rows, and not recording owners, gained nothing that we could see.

Edges went from 6 bytes to 3.2: steps between row numbers in 16 bits, gains in 8, and a second column for what does not fit. The main job's
root pulls 189 MB, not 299, for the same value. We did not use a compression library, because a task's bytes must not depend on its version.
Not built: locking the surest picks at the mergers, since locks had cost quality before; ranking during the scoring, since ties
would then go to other picks than in the assignments.

Fewer edges cost the main job 0.005 at 4 a row, and nothing at 6.4M rows, where the sample is smaller. So their number now follows the
sample, not k. Swaps are left out above 20,000 picks: 0.7 s for 0.002.

| a root with | the sample: root's CPU s | edges: root's CPU s | edges' value |
|---|---|---|---|
| 20M rows, k = 1,000 | 7.1 | 1.8 | -0.018 |
| 10M, 3,500 | 17 | 3.1 | -0.001 |
| 20M, 5,000 | 15 | 2.8 | -0.001 |
| 20M, 10,000 | 19 | 3.2 | +0.010 |

So edges now start at 3,000 picks, not 12,000.

## Few rows a pick

6.4M rows, 32 leaves, k = 50,000. One change at a time; 0.1.0 is at -0.011.

| change | saves | gap |
|---|---|---|
| mergers' effort 0.25; 0.15 | a quarter of the mergers; a third | -0.001; -0.003 |
| edges listed through cells, 1,000 offers a row; 500 | an eighth; a fifth | -0.001; -0.003 |
| 5 visits, not 9 | two fifths of the mergers | -0.014 |
| 33 regions, not 100 | a quarter of the bytes, no time | 0 |
| a sample of 2M, not 3.2M | two fifths of the mergers | -0.029 |
| leaves take 3,000 distances a row; 1,500 | a fifth of the leaves; two fifths | -0.011; -0.041 |
| seeds k/16; k/64 | | +0.003; -0.024 |
| ceilings from 2,048 picks, not 8,192 | 0.2 s a leaf | 0 |

**Wrong guess:** that a leaf which sends a quarter of its rows hardly matters. Its search is the most sensitive number of all, and the
mergers' the least. The effort is now spent accordingly. Routing took two passes over the frame and stored every distance; one pass that keeps
the least for each region takes 0.13 s in place of 0.31.

## Small k

Two thirds of a leaf's time was a damped greedy that picked 25,000 of 200,000 rows by a sample of 13.

| the cut, 20M rows, 3 seeds | k = 10 | 100 | 1,000 | leaf's CPU s at k = 100 |
|---|---|---|---|---|
| damped greedy | 0 | 0 | 0 | 0.37 |
| the largest sums of gains | -0.022 | -0.001 | -0.128 | 0.25 |
| each row's weight divided by the root of its edges | -0.016 | +0.005 | -0.047 | 0.25 |
| divided by its edges | -0.021 | +0.001 | -0.021 | 0.24 |

At k = 10 seeds differ by 0.04, so that column is noise. The sum replaces greedy only where there are 64 picks for each sampled row.
A random eighth would cost nothing, but drops hubs that a sum keeps.

At k = 10 half of the leaves searched for hubs by bad luck: their set earned about the 0.32 that is safe. Its picks were damped, so they were
near copies, and two were seeds. A leaf now has a plain greedy set for its trial, no seeds up to k = 16, and a longer trial.

For k = 1,000 the root got half the sample and a pool of 8,000, and the mergers half the effort: 4 CPU s against 7.8, for -0.009. **More seeds won that
back** (k/8: -0.012; k/3: +0.006; k/2: +0.008), which we found only because we had first tried fewer for every k. Searching the root's pairs through
cells lost 0.004 and saved little, as its time is in the edges.

## Long vectors

At 768 dimensions a leaf took 6.1 CPU s and the mergers 7.4 for each partition, before these changes. Not tried: a shared space of the first
256 principal axes. By arithmetic it would save two thirds on `bench.corpus`, but near copies differ in the other axes, so it needs a
trial and a third kind of row on the wire.

## Few leaves

On one 8-core box, 1.6M rows in 8 partitions, end to end, before the changes of this section (one run each):

| k | 100 | 1,000 | 2,500 | 10,000 | 50,000 | 10,000, at 768 dimensions |
|---|---|---|---|---|---|---|
| seconds: 0.1.0, then | 2.0, 1.8 | 3.2, 4.0 | 4.0, 6.5 | 5.7, 7.2 | 13.1, 10.5 | 31, 43 |
| gap against 0.1.0 | -0.015 | -0.006 | +0.025 | -0.005 | +0.012 | about -0.01 |

All our tuning had had 32 leaves or more. The best of many rough searches is good, but the best of eight is not, so few leaves now search
harder: +0.03 at k = 100. A root that has the sample gets at most half of the rows, which halves its time at k = 2,500 for -0.005.

- *No mergers for few leaves,* since the root then has as many cores as they: -0.02 to -0.04, and no faster.
- *A pool of 8,000 for every root that has the sample:* 10M rows at k = 2,500 fell to 0.976. The pool now follows the sample.

## A hundred nodes

16 machines of 8 cores, on a day when they ran a task 1.4 times slower than at full size; ab5b1f0 beside 0.1.0, in turns, k = 50,000.

| seconds | leaf | merge | root | score | whole | value |
|---|---|---|---|---|---|---|
| 25.6M x 64, 0.1.0 | 0.9 | 6.2 to 8.4 | 3.8 to 5.0 | 5.2 to 7.3 | 23.3, 21.4, 16.9 | 17,901,793 |
| the tree | 2.9 to 5.3 | 4.9 to 7.4 | 2.2 to 3.4 | 3.4 to 4.7 | 20.3, 21.6, 18.5, 14.2 | 17,923,044 |
| 20M x 768, 0.1.0 | 3.6 | 20 to 22 | 17 | 25 | 72, 67 | 13,148,958 |
| the tree | 16 to 18 | 25 to 30 | 3.6 to 5.4 | 20 to 24 | 69, 77, 71 | 13,139,076 |

**At this size the tree is no faster than shuffling every row.** We had assumed that what halved the main job would halve these. But the
mergers' work follows k: 68M visits cost 240 CPU s at any size, which is nothing on 1,000 cores and as much as the scoring on 128.
133 mergers on the 112 cores that were not set aside for the root also took two waves. There are now three for each leaf, up to 256, and they
sort their rows before unpacking them; on one box the slowest then took 1.1 s. That has not been timed on these machines.

At 768 dimensions three quarters of a merger's time is distances, at the kernel's full rate, and the frame has only 1,024 cells. So the
shared space of fewer axes, above, is the next thing to build. Visiting 7 regions instead of 9 saves an eighth, for -0.003.

Small jobs on those machines took 3.4 s at k = 10, 2.0 at 100, 3.7 at 1,000, and 0.8 with a narrow filter. At k = 10 a few leaves in a hundred
still fall under the safe level, and their search for hubs takes 2 s. Counting only what a hub gains over the leaf's own set would cut its
edges about k-fold. It changes the argument for half of greedy, and was not built.

## Where it ended

At f321d83, scored exactly: the main job is worth 141,016,356 and 141,018,123 with two seeds, for 6.86 GB; 10M rows at k = 2,500 close 0.983.
Three searches for a worst case, of 346 instances in all, found none under 0.82.

Two things got worse, and we have not traced either to a commit. The first 10 and 100 of 50,000 picks close 0.94, where they closed 1.00 and 0.98.
`hub-3` reaches 0.86 to 0.91 of the optimum, where a three-round run had reached 0.98.

At k = 5,000 shares of 2M rows send 1.5 times what shares of 0.2M do (1,081 MB against 710). The leaves sort into more buckets, in case they must
send every row, and a row visits nine of those even when several go to one merger.

On 32 cores with AVX2 only, a leaf takes 5.5 s and scoring 7.9, against about 1.5 and 1.6 with VNNI. The int8 loop widens to 16 bits there. Codes of
7 bits would allow the byte instruction, but must then be used on every CPU.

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

# Greedy for large k on one machine

## The problem

Exact lazy greedy takes several passes over all pairs: two minutes on 6 cores for 50,000 of 200,000 points. Every
merger and the root run a greedy, and a job under a million points is one greedy and nothing else. The aim was 0.98
of the gap from random to exact greedy in a few core-seconds, for any n/k and all three objectives.

Figures below are gap closed, with CPU seconds on one core of a busy machine (they vary by a third). The data is
200,000 rows of 64 numbers: "text" is real text embeddings and "corpus" is the benchmark's generator. "Noise" is
100,000 random directions. Each figure is one seed. The reference is dense lazy greedy on int8 dot products.

## What makes it possible

After t picks, a pair can gain only if it beats the row's present cover, and about one pair in t does. So late picks
need a sparse graph, and early picks, which each serve thousands of rows, need only a sample of the rows. That leaves
the candidates: which few are worth a graph?

## Three ways to shortlist

| text | k = 50 | 400 | 1,600 | 5,000 |
|---|---|---|---|---|
| A. in each phase, a damped greedy over all candidates, 24 rows a pick (50df155) | 0.915, 1.0 s | 0.952, 1.7 s | 0.968, 2.3 s | 0.984, 3.5 s |
| B. the same in cache-sized batches, 128 rows a pick (cb735a3) | 0.964, 1.8 s | 0.974, 2.7 s | 0.987, 3.9 s | 0.984, 4.5 s |
| C. one survey, behind a scaffold of k/4 rough picks (cb735a3, `_ONE`) | 0.951, 1.2 s | 0.926, 2.0 s | 0.942, 2.5 s | 0.966, 3.4 s |
| C. behind k | 0.990, 2.0 s | 0.982, 2.3 s | 0.987, 3.2 s | 0.983, 3.2 s |
| C. **behind 2k** | 1.000, 1.2 s | 0.985, 1.9 s | 0.989, 2.7 s | 0.977, 2.9 s |

In A only one setting mattered much: 96 rows a pick gave 0.99. The best of 200,000 noisy estimates is mostly noise.
But edges grow with the sample, and lazy greedy on one large graph cost 35 ns an edge in cache misses; hence B.

The wrong guess was that a scaffold should be small, so as to hide few good candidates. The opposite holds. Gain over
a cover as close as the final one measures what a candidate will add in the end, while gain over a loose cover favours
central points that later picks make redundant. A closer cover also means fewer edges. The scaffold is only a
yardstick: greedy starts again from nothing, and no pick is spent on it. Its members join the shortlist, because one
that sits in a tight cluster hides all the others there.

The highest gains alone all lie in the same dense places. In a damped greedy a pick takes only a third of its gain, so
each place yields about three rivals.

## Skipping pairs

Candidates are sorted into k-means cells of about 256, and a row visits its nearest cells until it has met its share.
The part of the gain that this finds:

| share of the pairs | 1.5% | 3% | 6% | 12% | 24% |
|---|---|---|---|---|---|
| text | 0.74 | 0.86 | 0.93 | 0.97 | 0.99 |
| corpus | 0.41 | 0.55 | 0.70 | 0.85 | 0.95 |

Ten times the training raised 0.55 to 0.61, and cells of 64 raised it to 0.68; each cost more than the pairs it saved.
Sorting each row's nearest cells took 1.1 s where the search took 1.6 s. A bisection for a radius, sixteen rows at a
time, takes 0.2 s and bounds each row's work as well. [A later round](kernel-speed.md) shares the pairs out less evenly.

## Swaps, and the polish

Swaps on the last phase's graph add 0.005 to 0.02, and more the earlier that phase starts (text, k = 1,600: 0.993
without, 0.998 from k/4, 1.006 from k/16). So it starts as soon as its graph fits. They make prefixes worse, and the
levels under the root hand on a prefix, so there are none below full effort.

Data without clusters was the worst case: 0.88 for k = 100 on the 16-dimensional sphere. Candidates differ there by
less than a sample's noise, and the first picks lie in the way. Small jobs have time to spare, so they end with swaps
in which every pick may move, on up to all rows: 0.92. Offering the candidates nearest to where k-means would take the
picks made it 0.97, and took text at k = 50 from 1.02 to 1.08. Those candidates were expected to add nothing, as
moving each pick to its own group's medoid does not.

## Faults that tests found

| input | what happened | cure |
|---|---|---|
| 90% near-copies | The graph was too large, so the sample shrank in proportion, and the rare points lost 2% of their value. The copies had nearly all the edges and almost nothing at stake. | Search for the largest sample that fits. |
| 200 clusters of 20 in 800,000 | 0.72 of the optimum, and 0.49 for stars of 13: the survey's sample held about one point of each. | When edges are scarce, survey all rows with fewer cells each: 1.00 and 0.97. |
| 200 tight clusters of 2,000 | 21 s. Damping halved a gain and never ended it, so each pick had the whole cluster appraised again. | Damp by equal steps: 5 s. |
| coverage, no clusters | 0.90. The scaffold hid the candidates that greedy takes. | No survey if one graph holds all candidates: 0.98. |

## Using more cores

Lazy greedy was 2.1 s of a 5.4 s root. Any order of refreshing stale gains gives the same picks, so it now refreshes
all bounds within about 4% of the highest in parallel. The first version found those by a scan, which was then over
half of what stayed serial; they are now shelved by their leading bits.

On a real root's input (200,000 candidates, a million groups, k = 50,000, 8 threads of a busy machine) that left
3.1 s. Swaps and the ranking after them were 0.7 s of it, mostly serial, for about 0.005 of the gap, so the largest
roots go without. With the opening phases sharing one sample, it takes 2.2 s and 10 CPU seconds. Half of that is the
last graph, and cutting its pairs from 8,000 to 3,000 a row costs about 0.02 of the gap.

## Tried and dropped

- Using the survey's output as a merger's pool, without the greedy after it, takes half the time. But a pool of 4k
  then kept only 0.88 to 0.90 at k = 400, where a quick greedy's keeps 0.99 to 1.00.
- Lower floors on the budgets of small mergers (25,000 rows) save a third of their time, and cost up to 0.04.
- Fewer edges for that root (16 a row, not 40) cut its peak from 413 to 333 MB, for a seventh more CPU time.
- A longer shortlist on the same edges is worse (noise, k = 100: 0.78 to 0.61), since the sample has to shrink.
- Halving the phases' growth from 4 to 2 changed nothing beyond noise.

## Where it stands

| k | 10 | 50 | 400 | 1,600 | 5,000 | 20,000 | 50,000 |
|---|---|---|---|---|---|---|---|
| text | 1.079 | 1.079 | 0.989 | 1.000 | 0.988 | 0.998 | 1.014 |
| corpus | 1.062 | 1.017 | 0.998 | 0.994 | 0.973 | 0.976 | 0.984 |
| 90% near-copies | 1.020 | 1.019 | 1.025 | 1.007 | 1.011 | 1.013 | 1.014 |
| noise | 0.905 | 0.833 | 0.913 | 0.898 | 0.808 | 0.947 | 0.965 |
| text, effort 0.25 | 0.889 | 0.891 | 0.883 | 0.902 | 0.868 | 0.784 | 0.912 |

As whole jobs with the default plan, the 36 held-out jobs of `python -m bench.quality --size small` had a median of
1.014 and a worst of 0.962 at their first run, after the tuning was over.

For k = 5,000, apricot on the exact 100-neighbour graph closes 0.90 on text and 0.94 on the corpus, in 17 to 18 CPU
seconds before the graph is counted (0.42 and 0.58 with the matrix the other way round). `medoid.select` on one
thread closes 0.995 and 0.978 in under 4, exact scoring included.

Noise in 64 dimensions is the limit: no cell or sample says much about it, and only looking at more pairs helps
(0.96 or more at effort 4, for k = 50, 400 and 5,000).

Not tried: when the candidates are the demand, each distance gives two edges, and only one is kept.

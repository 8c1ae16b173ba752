# Weighted axes, and cheaper lone tasks

## The problem

For k = 50,000 of 3.2M x 768 in 16 partitions, the leaves and mergers cost as much as the scoring. For a small k two lone tasks, `first` and the root, were most of a filtered job's time.
Call trees of single tasks, with AVX2 on a busy Xeon:

| task | CPU s | where |
|---|---|---|
| a leaf | 9.6 | routing on 384 axes 2.7, placing the rows there 1.6, greedy 3.0, ceilings 1.2 |
| a merger: 55,000 picks, 500,000 visits | 6.7 | its sketch 1.1, the shortlist 1.6, the edges 2.8 |
| the challengers' root, k = 1,000 | 22.9 | four searches on all 768 numbers, as it had no sketch under k = 2,500 |
| `first`, k = 1,000 with 3,000 given points | 54 | k-means for hubs 34, the nearest given point 6 |

The loops ran at 60 to 100 G products a second, where the core's peak is about 120. So only fewer products could help.
*Gain* is over a random subset, on 100,000 rows. Every figure is one run. Equal runs differ by a fifth in time, and seeds by 0.003 in gain.

## Weights

Near rows agree on the axes that were dropped about as well as on those that were kept. Each kept axis is an equal witness of that, however little it varies.
So an axis with the share *s* of the variance now counts 1 + *r* / (*m s*) times, where *m* axes leave out the share *r*. It costs nothing. The regret among 20,000 sites, as `regret_of` defines it:

| | 128 axes: plain; weighted | 192 | 256 |
|---|---|---|---|
| corpus | 0.32; 0.18 | 0.15; 0.08 | 0.09; 0.04 |
| `Modalities` | 0.19; 0.13 | 0.10; 0.06 | 0.05; 0.03 |
| long tail | 0.09; 0.08 | 0.05; 0.05 | 0.03; 0.03 |
| `Activations`, with a flat spectrum | 0.33; 0.35 | 0.22; 0.22 | 0.15; 0.16 |

Half or twice that correction did about as well.

## The tree

A quarter of the main job (k = 12,500 of 800,000 in 4 partitions) showed what each saving costs. Almost all cost 0.005 to 0.02 of the gain:

| change, alone | saves | gain |
|---|---|---|
| a third of the leaf's pairs | a third of the leaves | -0.018 |
| 3 visits for 4.5 | a third of the mergers | -0.007 |
| half the shortlist's pairs | a quarter of them | -0.012 |
| the whole leaf on 128 axes: plain; weighted | nearly half of the leaves | -0.009; -0.006 |
| **routing on 128 weighted axes, which are also the leaf's sketch** | 2.8 s of a leaf, but its screen takes 0.6 more | 0 |
| **a leaf that sends a quarter of its rows searches only that sketch** | a quarter of the leaves | -0.001, and 0 on six other sets |
| **ceilings at a depth of 1.4, for 2** | a fifth of the mergers | +0.001; +0.005 on a long tail |
| the same, for 2.5 (**2 was kept**) | a tenth | 0 on four sets; -0.008 on real tokens |
| **0.35 of the pairs for the edges**, at full size | two fifths of a merger | -0.001 |
| **1.5 times the pairs for the shortlist** | costs a tenth | +0.002 |

The last two came from counting true edges in a real merger. A quarter of the edges' search found 0.91 of their gain, and all of it 0.97. The shortlist's search found only 0.72.

What failed:

- **The whole tree on 128 or 256 axes.** One root with all rows did better on 128 axes than the tree did on 768, so we expected much. But the tree lost 0.012 on the corpus, 0.05 on a long tail and 0.14 on `Modalities` and `Activations`.
  **Wrong guess:** that a sketch's errors average out over a pick's rows, as those of two bits do. It misjudges a *candidate* alike on all of them.
- **Visits to the regions of a row's nearest leaf picks.** 2.5 visits then find what 3.0 find by the margin. A leaf of a large job has too few picks for it. Not built.
- **Other rules for which cells a row visits.** Of sixteen, the best found 0.005 more of the corpus's edges, and 0.02 more of real text's.
- **The shortlist's graph as the edges:** a fifth less time, and -0.011. Dropping the visitors that have no edge in it saved nothing, for -0.002.

## The lone tasks

A root may now have a sketch at any k. Up to k = 300 too many pairs pass a screen, so the places are found on the sketch alone. Six sets of 32,000 rows, two of them real:

| | k = 10: time; gain | 100 | 1,000 |
|---|---|---|---|
| a screen only | 1.0; 0.975 | 0.74; 0.998 | 0.52; 0.999 |
| all but the last swaps on the sketch alone | 0.43; 0.967 | 0.38; 0.990 | 0.48; 0.994 |
| a stretch that suits k, and each race's last heat and its swaps true | 0.58; 0.999 | 0.57; 0.999 | |
| **that, with one turn and twice the central candidates** | 0.45; 0.999 | 0.34 to 0.47; 0.998 | 0.45; 1.001 |

The nearest given point is found by a sketch too. Among served rows, k-means for hubs uses 256 of the rotated numbers, and measures the best three means in full.

**A near miss.** We let the search for hubs among served rows use a screen. Hubs that point anywhere, among noise that lies on the main axes, then had 0.64 of their gain, from 0.998.
With that undone, one such job still had 0.95 for 1.11, because of the root's sketch. Its regret was 0.75, where real text has 0.1. So a search for final picks takes no sketch with a regret of 0.3 or more,
and every screen is loosened until a trial keeps 0.95 of the edges' gain. Such data just under that limit still loses 0.008.

Further cuts of the root at k = 1,000, none kept:

| | time | gain |
|---|---|---|
| the best 6 k challengers as the shortlist | 0.89 | +0.001 on the corpus; not tried without clusters |
| only swaps, from the first answer | 0.81 | -0.017 |
| 150 rows a pick, for 250 | 0.81 | -0.005 |
| ceilings at the second rank, half the pairs, and fewer rows for the stand-ins | 0.85 | +0.003 corpus; -0.010 real text |
| `first` with a quarter of its candidates and one step of k-means | 0.75 of that task | -0.005 real text |
| the head of the list ranked on the sketch alone | 0.9 at k = 5,000 | the first 1,000 lose 0.03 |

## The trial of a very large job

All machines waited 3.8 s for one whole leaf. It now first tries up to 8,192 random picks on 512 rows. If those are safe, no leaf sends more than its budget, and the stage ends.
That is a twentieth of a leaf's products, but the share must still be read. It has not run on many machines.

## Results

CPU seconds with AVX2, in process on a busy Xeon, against d136f76e. The main job's two figures are from a lightly and a heavily loaded box. VNNI was not timed.

| 3.2M x 768 | | before | after | gain |
|---|---|---|---|---|
| k = 50,000 | leaves | 144; 164 | 84; 107 | 0.995 |
| | mergers | 203; 221 | not run; 207 | |
| | one merger, replayed | 6.7 | 6.0 | |
| | root | 5.3; 5.3 | 6.0; 7.7 | |
| k = 1,000 | `first`; root | 7.6; 22.9 | 7.2; 10.4 | 0.998 |
| k = 100 | `first`; root | 2.2; 5.2 | 2.1; 2.1 | 1.004 |
| half of the rows, k = 1,000, 3,000 given | `first`; root | 54; 20 | 38; 20 | not compared |

**The aim of 220 for leaves and mergers is missed,** and the main job's root is no quicker. Its judges took longer to tell the mergers' set from its own.
On six other long sets the tree has 0.995 to 1.007 of its earlier gain. Five long jobs of the panel have 0.993 to 1.001 of 0.6.0's, so the earlier loss there is not won back.
Of the 39 jobs of the panel that ran, `blobs-given`, `sentences-given` and `modalities-k20000` are under 0.98 of the best release, and have lost at most 0.005 since 0.6.0. `blobs-k10` has 0.969, and its seeds vary by more.

Four planted cases have 1.000, and the two long tails 0.99 and 1.00. `usual_threshold` costs nine times the plain job, which was not compared with earlier code.

## What stands in the way

- A merger meets each row 4.8 times, and each time puts it on its axes (a fifth of its time) and finds its cells twice (a sixth). Leaves could send their sketch, for 30% more bytes a row. We did not build that, as bytes bound a large job.
- A root at k = 1,000 has no part over a fifth of its time. On five threads it takes half as long as on one.
- At 2B rows the picks are 19 of the 33 GB that mergers pull, and half of the root's 550 MB, because they travel as stored. Codes would be a quarter to a half of that, but the winners' vectors would need one more exchange.
- [Faint hubs within domains](judging-the-new-routes.md#open-faint-hubs-within-domains) are still open. By arithmetic, a rule that declines them for 16 domains would also decline the corpus.

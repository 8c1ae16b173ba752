# A small k

## The problem

With k up to 300 the tree was both dearer and worse than it should be. The panel's `blobs-k10` had 0.74 of the best release's gain, and on
6.4M x 64 the leaves took twice 0.2.0's CPU time at k = 100. About one pair in k is an edge, and an edge costs as much as 48 pairs. So a
leaf's first cut could afford some 40 sampled rows at k = 10, and half of its time went to greedy on those edges.

Figures are gain over random as a share of 0.2.0's, from two or three seeds. *Mean* is over eleven jobs on nine generated data sets, with k from 10 to 300.
`blobs` (k = 10) varies by 0.1 from seed to seed, and is given apart; 0.1.0 has 1.20 there. CPU seconds are from a shared box with VNNI.

## The leaves hardly matter

With the root unchanged:

| a leaf's picks | mean | worst | `blobs` | leaves' CPU s, in sum |
|---|---|---|---|---|
| greedy on a graph, as before | 0.997 | 0.964 | 0.91 | 40 |
| the rows nearest to k means | 0.993 | 0.964 | 1.02 | 21 |
| gains summed within k cells, in heats | 0.997 | 0.968 | 1.05 | 27 |
| both: the nearest quarter, then heats | 0.999 | 0.972 | 0.97 | 24 |

**Wrong guess:** that the leaves dropped the good candidates. The root stopped at a poor local optimum.

## The root

On the same candidates and sample. A *turn* is one more round of swaps, on 32,768 rows.

| | mean | worst | `blobs` | CPU s |
|---|---|---|---|---|
| as before | 0.998 | 0.978 | 0.98 | 0.80 |
| a race in place of the shortlist | 0.938 | 0.841 | 0.79 | 0.41 |
| the same, and two turns | 0.985 | 0.930 | 0.88 | 0.65 |
| a quarter of the shortlist's effort | 0.993 | 0.963 | 1.03 | 0.55 |
| six steps of k-means before the one round of swaps | 1.001 | 0.992 | 0.89 | 0.98 |
| two turns, with three steps of k-means each | 1.006 | 0.999 | 1.00 | 0.79 |
| the same, with a last sample of 65,536, not 262,144 | 1.005 | 0.996 | 0.96 | 0.62 |
| the same with 262,144, on a quarter of the candidates | 1.000 | 0.989 | 0.93 | 0.55 |
| **a race, then a quarter of the shortlist's effort; two turns, each with a race; 131,072 rows** | 1.008 | 0.997 | 1.06 | 0.70 |

The last row ran with a faster greedy loop, under which the sixth takes about 0.65. A race alone fails because each cell keeps rivals for one place. Greedy must follow it.

On `blobs`, against 0.1.0: a list eight times as long gives 0.90, all rows as candidates 0.82, and two turns with a race 1.01. Five turns with far
larger heats give 1.15 for five times the time. So the race pays for its native loop only there, under `coverage`, and in the leaves' time.

## What broke

| | cure |
|---|---|
| Given points leave 100 of 3,000 clusters unserved: 0.91 of the gain. A narrow `rbf`: 0.99. Several small clusters share a cell, and one takes all its places | The shortlist races only if a row has over a quarter of an edge to k candidates. Ordinary data had 0.3 to 2, and those jobs 0.01 to 0.3 |
| A turn's sample lacks a lone row, so its pick goes to a pile of copies. Drawing by the loss that is left did not help: a served lone row has none | A turn counts only if it wins on the whole sample |
| A sixteenth of the effort for the leaf's own k picks spoils its ceilings: -0.016 by region | left as it was |
| At k = 1,000 the leaves took 0.6 to 1.2 of their time, and lost 0.04 to 0.2. That trial also had the fault above | The race stops at k = 300 |

## Luck under coverage

On even data in 16 dimensions, k = 10, the best ball is only the luckiest, and no sample shows it.

| | 60,000 rows | 200,000 rows |
|---|---|---|
| before | 0.85 | 0.88 |
| turns with a race | 0.97 | 0.88 |
| and swaps on the whole sample, which is twice the usual | 1.03 | 1.34 |

Those heats had eight times the usual effort, and the job then cost as much as k = 1,000. They now have four.

## The result

| | before | after |
|---|---|---|
| `blobs-k10`, of the best release's gain | 0.74 | 1.01 |
| 6.4M of `bench.corpus`, k = 10; 100 | 1.009; 0.997 | 1.030; 1.012 |
| its leaves and root at k = 100, CPU s (0.2.0: 4.3, 0.9) | 8.7, 0.7 | 3.3, 0.5 |
| curved sheets, k = 100 | 0.964 | 0.995 |
| `rbf` with uneven lengths, k = 100 | 1.004 | 0.991 |
| 100,000 x 768 in one task, k = 100: the root's CPU s | 1.1 | 1.4 |

It costs about 150 lines, 25 of them native, and seven numbers. A leaf is now a third the heats, at 0.29 ns a pair, a sixth encoding and a tenth routing that a root of two rounds never uses.

# What leaves and mergers could still save

k = 50,000 of 6.4M x 64 and of 1.6M x 768 had to take 0.65 of 0.4.0's time, and stood at 0.89 and 0.88. [Scoring gave nothing](tables.md). **The wide job now meets the target, and the narrow one does not.**

32 AMD cores with AVX2 only, three runs in turn. 33e276e also has the [sketches](sketches.md), a new frame and a quicker root, so these figures are not of this page's changes alone.

| | 0.4.0, seconds | 33e276e | ratio | CPU s of mergers | root | scoring |
|---|---|---|---|---|---|---|
| 1.6M x 768 | 46.2, 39.7, 43.0 | 27.2, 26.3, 27.6 | 0.63 | 667 to 251 | 23.5 to 17.5 | 249 to 239 |
| 6.4M x 64 | 14.4, 13.7, 14.0 | 13.7, 12.3, 13.8 | 0.97 | 88 to 75 | 5 to 2.3 | 182 to 191 |

Below, *gain* is over a random subset, on fixed rows, as a share of the unchanged job's. The box was full, so *work* is counted: seconds at a fixed price for each pair, visit and edge, about as AVX2 takes them. Each figure is one run.

## Kept: a share that is sent whole is gauged on fewer axes

With 32 rows a pick or fewer, a leaf sends every row. Its greedy was still half of its time, though the picks only set ceilings and show what a set earns. They are now found on 128 to 256 axes, if a loose trial allows it.
The ceilings are still measured on the usual ones.

| | leaves' work: before; after | gain |
|---|---|---|
| corpus, 800,000 x 768 (a first form, with no trial) | 37.7; 24.5 | 1.000 |
| long tail, 300,000 x 768 | 26.2; 10.4 | 1.000 |
| `Activations`, 300,000 x 512 | 14.6; 9.4 | 1.002 |
| `Documents`, 400,000 x 384 | 22.7; 17.8 | 1.006 |
| `Subspaces`, 400,000 x 768 | 524; 439 | 1.000 |
| sentences, 670,000 x 384, whose frame has few axes already | 14.7; 14.7 | 1 |

Finding the ceilings on 128 axes too saved the corpus's leaves 4 more, and cost its mergers 18. A ceiling that is too high brings many edges.

## Kept: no coin toss for the shortlist

A region's own rows judged its shortlist alone from 64 rows a pick on. But the sample's floor is also 64 a pick, so chance put the main job's regions on either side. The line is now at 48. The mergers' work fell from 52 to 45, for 0.002 of the gain.

## The narrow job has no slack

| change, alone | work of leaves; mergers | gain |
|---|---|---|
| none | 60; 52 | 1 |
| 1,200 pairs a row in the leaves, not 2,400 | 46; 53 | 0.980 |
| the same, with more edges | 47; 52 | 0.984 |
| 600 | 36; 54 | 0.961 |
| 600, and 48 candidates a pick, not 32 | 38; 58 | 0.979 |
| 1,600, and k/3 stand-ins | 49; 53 | 0.990 |
| 4 visits a row, not 6.2 | 60; 39 | 0.992 |
| every row sampled, and 3 visits | 75; 59 | 0.996 |
| edge recall 0.7 | 60; 45 | 0.991 |
| half the pairs for ceilings | 58; 60 | 1.000 |
| ceilings at a depth of 1.2; 3 | 60; 53 and 55 | 0.992; 1.000 |

With scoring as it is, 0.65 needs leaves and mergers to take about a third of 0.4.0's time. All of the 0.01 that may be spent buys a tenth.

**Which cells a row visits.** We fitted a logistic model to real edges, with the row's distances and limit and each cell's size and spread. On five data sets it needed 0.79 to 1.09 of today's pairs for the same
share of the gain in 15 searches of 18, and 0.31 to 0.78 in three. No fixed rule was better everywhere. On the corpus twice the cells need 0.53 to 0.75 of the pairs, and finding them costs about what that saves.

## Nor has one leaf of 10,000

24 leaves each sent 1,250 rows. The measure is what the best 600 of those add to 25,000 earlier picks, exactly, on 1.6M other rows. Another seed moves it by 0.01. It is no whole job.

| | time of picking | corpus | long tail |
|---|---|---|---|
| [two steps](leaves-in-two-steps.md), as they are | 1 | 1 | 1 |
| half of the rows | 0.47 | 0.90 | 0.95 |
| half the effort or less in each search | 0.58 | 0.94 | 0.98 |
| one set of cells for the stand-ins and both steps | 0.76 | 0.96 | 0.99 |
| the same, with fewer visits | 0.50 | 0.94 | 0.97 |
| the first cut keeps the rows nearest to 3,000 means | 0.90 | 0.90 | 0.87 |
| before it, the outer 60% of each cell are dropped | 0.80 | 0.94 | 0.94 |

**Wrong guess:** that one distance to a mean of 60 rows tells more than four edges do. None was kept.

## Open: one cell for all lone rows

`Subspaces` at 384 and 768 dimensions has thousands of rare topics, and a leaf's picks are nearly all at right angles. Their k-means then leaves one centre at the middle. It held 9,742 of 12,500 picks, and every row visited it, so the
ceilings took 15 times their pairs. Letting `recentred` move a centre 32 times as far out, not 4, ends that. The leaves' work fell from 212 to 18 at 384 dimensions, and from 316 to 101 at 768.
But the crowded cell is also a nearly exact search, and the gain fell by 0.005 and 0.014. So it stays.

## A shortlist that seemed too short for them

The cause was later found in the ceilings, and [mended](fresh-frames.md#a-loss-that-seemed-to-be-the-fits).

On that data, k = 12,500 of 400,000 x 768 in two partitions takes half of 0.4.0's CPU time, and has **0.967 of its gain**. Most of the loss came with the new frame, when the mergers' work fell from 327 to 87.
We think that the old frame put all rare topics in one region. Now 361 topics get no pick.

| change, alone | mergers' work | gain | topics with no pick |
|---|---|---|---|
| edge recall 0.97 | 99 | 1.002 | 361 |
| five times the pairs in a merger's check | 87 | 1.000 | 361 |
| a pool of 6 k, not 3.5 | 90, and twice the root's time | 1.024 | 283 |
| 2.5 offers a place, not 1.5 | 88 | 1.018 | 306 |
| a shortlist of 2.2; 2.5 times the offers, not 1.5 | 92; 87 | 1.016; 1.019 | 312; 296 |

A shortlist of 2.2 costs the corpus at 768 dimensions a fifth more of its mergers' work, for 0.003, and sentences an eighth more, for 0.001. So it should grow only where it is too short.
Many `lacking` offers in `merge.offers` may be the sign. That is not built.

## The panel

Five jobs that these changes can touch, as the panel reports their gain, in one run each. The others were not run.

| | tail384-k25000 | tail768-k10000 | sentences-k20000 | quarter-p100 | sheets-k20000 |
|---|---|---|---|---|---|
| 0.4.0 | 0.997 | 0.991 | 0.994 | 1.010 | 1.024 |
| now | 0.999 | 0.991 | 0.993 | 1.003 | 1.017 |

## In process

A file's batches are now checked while the next is read, and `Points` checks its rows on all threads. Reading 800,000 x 768 on four busy cores took 0.87 s for 1.02, in one run each. The reading itself is still on one thread.
On one core with VNNI, k = 1,000 of 1M x 384 takes 33 s, and SuperKMeans 23, in one run. So that target is missed. SuperKMeans has 0.60 of the gain, and scoring its picks would add 9.5 s.

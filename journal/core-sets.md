# Real core-sets

## The problem

At the main job no leaf of version 1 ran greedy: all 200M rows, 58 GB, went to the mergers. Where leaves did summarise, they sent
only the demand that their own picks served. A hub is picked by one leaf, so the others dropped its spokes, and a planted instance
fell to 0.125 of greedy. The aims: at most 7 GB, no less than version 1's 140,930,164, and no exception to half of greedy.

Figures are from one seed, on a million probe rows (about ±24,000 at the main job, but paired between runs). At the main job they
are given as gain over random against version 1's, so 0.005 is 68,000. At 10M rows and k = 2,500 they are gap closed.
`python -m experiments.core_sets` repeats them with the real tasks. The earliest came from throwaway scripts on the same kernels.

## What a leaf should pick

10M rows, 1,000 leaves, one central greedy on what they send.

| each leaf sends | gap |
|---|---|
| k/4 random rows | 0.85 |
| k/4 greedy picks after k/4 random seeds | 0.970 |
| the same, a row's gain from itself left out | **0.976** |
| the same, damped so that each place yields three rivals | 0.970 |
| k/16 picks; k/2 picks | 0.929; 0.979 |

A row's own gain is a sixteenth of what a leaf sees, and a four-thousandth of the truth, so it favoured outliers. It now counts 1/leaves.

At full size a leaf cannot compare all pairs. 2,000 distances a row lose 0.005 against 5,000, and 9,000 gain 0.001.
**Wrong guess:** that rows far from their cell's centre are hopeless and need not be searched. Keeping the nearest half lost more than
cutting the pairs by 60%. Halving the candidates on a small sample first was no better for its time either, at this size. It is
kept for small k, where a sample of the right size would have too many edges.

## Where the root's work should go

One machine has a hundredth of the cluster's cores, so the root decides the job's time.

| root at the main job | to the root | root, CPU s | gain |
|---|---|---|---|
| none: lists merged by gain, plain regional greedy | | 0 | 0.79 to 0.92 |
| none, but rows start from the loss that other regions will leave them | | 0 | 0.955 to 0.968 |
| a million groups (version 1) | 0.2 GB | 9 to 13 | 1, with every row shuffled |
| 5M sampled rows, all pairs with a pool of 8 k, swaps | 0.5 GB | 580 | 1.003 |
| **edges listed by the mergers** | 0.3 GB | 3 | 1.005 |

Mergers already hold the rows and the offers, so they can list who serves whom. The root then needs no vectors to choose, and costs the same
at 768 dimensions. A row needs edges only below a *ceiling* that the final picks will almost surely beat.

### The band above the ceiling

Ignoring it costs nothing on smooth data, and loses whole clusters on clustered data: a cluster that is already served within the
ceiling looks worthless. At 10M:

| what is done with that band | gap |
|---|---|
| ignored (unsafe) | 0.977 |
| credited to offers in the merger's order, which is a true lower bound | 0.902 |
| in order of what they gain below the ceilings | 0.948 |
| and only from twice the ceiling, or halfway up | 0.969 |

The credit locks a few picks in each region. With 13 regions and k = 100, a blob that spanned regions took 14 picks. **So edges are
used only when the sample is too large for the root,** where the locks are under 1% of k (0.0025 at the main job). Smaller jobs send
the sample to the root. Sampling that band at several scales would be unbiased, but by our arithmetic as noisy as four rows a pick; it was not built.

Ceilings first came from the distance to the nearest seed. Those vary less between rows than the final losses do, so central rows
had all the edges. Distances to the leaf's own picks gave +0.009 with a sixth fewer edges. Before that, seeds themselves had a ceiling of zero.

### A root that has the sample

| 10M, pool of 8 k | root, CPU s | gap |
|---|---|---|
| no mergers, the usual greedy on 625,000 picks | 16 | 0.953 |
| the usual greedy, effort 1; 2; 3 | 11; 21; 29 | 0.974; 0.981; 0.983 |
| rough start, then swaps on edges down to the fourth pick, from the true losses | 11 | 0.961 to 0.972 |
| the same, from the fourth pick's loss | 10 | 0.976 |
| that, with 370 picks a pick sent, 1.2 visits, and twice the mergers' effort | 10 | **0.982**, 375 MB |

## Spending 7 GB

| main job | GB | gain |
|---|---|---|
| first whole run: 200 rows a pick, 6 visits | 6.5 | 0.972 |
| ceilings from picks | 6.5 | 0.981 |
| 5,000 distances at the leaves; a region's own rows also start low | 6.5 | 0.991 |
| 400 picks a pick, instead of 250 | 8.4 | +0.006 |
| 8 bits a number, instead of 4 | 8.4 | 0 |
| 2 bits | | -0.012 |
| 130 rows with 10 visits; 100 with 13 | 6.7 | 0.996; 0.994 |
| frame fitted to 128 rows a cell; 150 rows with 9 visits | 6.85 | 1.000 |
| **8,192 cells** | 6.85 | **1.005** |
| one pass of swaps at the root (0.9 s more) | | +0.002 |

We expected the size of the sample to matter most. What matters is whether a row meets its pick, and the frame buys that for no traffic.
The share of rows that meet their best pick, with 256 regions and 6 visits:

| 4,096 cells from | |
|---|---|
| k-means | 0.70 |
| k-means from greedy's picks | 0.78 |
| then centred on the nearest third of the rows | 0.80 |

An additive margin past the nearest cell beat a fixed number of visits by 0.02. The frame now takes up to 12 CPU s when a snapshot is made, against 0.2.

## The rule for dropping

The suggested rule was taken nearly as it stood (docs/algorithm.md). One change: for `cosine` and `rbf` the safe level is 0.32, not a half,
since members of a cluster earn the square of what its hub does. Without that, most text embeddings would have paid for a search for hubs.

The first version reached 0.97 to 1.00 on the five known instances. A search by someone else then found three holes in half an hour:

| instance | share | cause | cure |
|---|---|---|---|
| spokes 0.0006 over the threshold, larger stars 0.0006 under it | 0.005 | int8 cannot tell them apart | unrounded rows; search leniently in int8, check, and redo in float32 |
| all stars in two regions | 0.53 | a merger offered its due, which went by rows | offer more while the last offer beats an average pick |
| weight only on rows next to a given point | 0.47 | the trial of int8 ignored weights | draw the trial by what is at stake |

The first cure was not whole. The root found the hubs, and then rounded its judges, which showed "beyond doubt" that a leaf's set of
near misses was better: 0.015. Judges now keep their precision.

The same search showed held-out curved sheets falling from 0.95 to 0.89 under `coverage` after the tuning. Version 1 had met this and we had
deleted its cure: a merger asked for a thousand offers hurries over the dozen that count. On another seed of those sheets, at k = 100, a
search of their own took the value from 205,000 to 208,400, and a larger sample to 211,900 (random: 46,000). Under `rbf` a pool of 24 k gained 0.015.

Unrounded rows triple the bytes of a job that sends every row. Two known instances then no longer fitted 32 GB in process. Larger regions
halved the copies, and the in-process runner now admits tasks by memory. Float16 would have been cheaper, but only moves the hole.

Visits by region are weak on uniform data: meeting four spokes in five takes 60% of the regions. That is the cost of small stars,
10 CPU minutes for 8M rows. Not tried: letting a merger look at a sample first, and stop if what it finds is worth much.

A tight `--merge-capacity` at first refused such jobs after the leaves had run, which the fault workload reported. Dropping picks to fit
would be quietly worse, so the mergers take more.

## Ranking

One greedy for the first 1,024 picks left the first ten at 0.62 to 0.75 of a short job's gap, since it spends little on them. A search
of its own for 10, 100 and 1,000 gives 1.00, 0.98 and 0.89, and 1.01 at 10,000 (10M rows, k = 50,000), for 0.3 CPU s.

## Sizes in between

Everything above was tuned at 4,000 rows a pick. The first run on a cluster, 3.6M rows with k = 50,000, was 0.09 of the gap under version 1:
its sample was small enough for the root, which had no time to search it for so many picks. A large k now always gets edges. Their
listing then took four times version 1's mergers, so regions also follow k. And 8 picks a pick from eight leaves lost 0.02.

| rows, k, partitions | version 1 | now | leaves and mergers, CPU s: then, now |
|---|---|---|---|
| 1.5M, 10,000, 8 | 970,862 | 971,247 | 21, 21 |
| 1.5M, 50,000, 8 | 1,037,376 | 1,038,000 to 1,039,000 | 23, 55 to 105 |
| 1.5M, 200,000, 8 | 1,115,586 | 1,114,200 to 1,115,600 | 24, 66 to 158 |
| 3.6M, 50,000, 72 | 2,492,222 | 2,498,400 | not taken, 120 to 150 |

The ranges run from many regions to eight; the setting kept lies between. **With few rows a pick this tree is slower than shuffling
every row,** and that was the next thing to mend ([cheaper-tree.md](cheaper-tree.md)).

## What it costs elsewhere

- With 128 rows a pick (6.4M, 32 partitions, k = 50,000) the sample is half of the data. The value is 4,448,000 against 4,443,648, but
  leaves and mergers take 133 CPU s against about 90.
- Small jobs on 200M rows are slower than before: 3.4 s against 2.1 at k = 10, and 4.3 to 5.2 against 3.7 at k = 1,000. At k = 10 a leaf takes
  0.8 CPU s, half of it in a search for hubs, since ten picks earn about the 0.32 that is safe. Two thirds of it is lazy greedy on dense edges,
  where a plain sum of gains would do. At k = 1,000 the root's swaps take 2 s.
- In process, 1,000 tiny partitions spent 50 s passing the interpreter's lock between 16 threads. Short tasks now get few threads.
- Most of the tuning was done on 12 eight-core machines, a setting on each. The same settings gave the same bits there as here.

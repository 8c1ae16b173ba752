# Winning back the main job's gain among small topics

## The problem

k = 50,000 of 3.2M x 768 in 16 partitions had 0.967 of 0.6.0's gain over a random subset, on rows around 200,000 topics of uneven size. No constant had been fitted to that data.
The aim was 0.995, for at most a tenth more CPU time.

*Gain* below is estimated on 60,000 fixed rows, as a share of 0.7.0's. So 0.6.0 has about 1.034, and the aim is 1.029. Each figure is one run, and we put its error at 0.003.
The box was full, and equal mergers took 107 to 146 CPU s, so the times show only large changes.

## No small job shows it

Half of the rows and picks lose nothing. Nor does a quarter that is made to take the large job's ceilings and root: it has 1.008 of 0.6.0's gain.
Such jobs have fewer regions, and their leaves guess ceilings from half of k picks or more. So every trial ran at full size.

## Each saving undone

| change, alone | gain | mergers' CPU s | the root's edges |
|---|---|---|---|
| none | 1 | 146 | 6.4M |
| 12,000 pairs a row for the edges, not 4,200, with the next line | **1.019** | 169 | 6.3M |
| a shortlist of 1.5 times the offers, and 1.5 offers a place | 1.004 | 134 | 5.9M |
| ceilings at a depth of 2, not 1.4 | **1.007** | 129 | 8.1M |
| 46 regions and 7.4 visits, as in 0.6.0, not 32 and 4.5 | 0.986 | 131 | 6.7M |
| 3.2 visits, and 12,000 pairs | 0.991 | 119 | 6.0M |
| leaves that search all numbers, and not only their sketch | 1.001 | 101 | 6.4M |
| a root that swaps, and is sent the outdone edges | 1.002 | 117 | 8.5M |
| those edges, and a root that checks as in 0.6.0; that does not check | 1.000; 1.000 | | |

The two trials of the leaves and of swaps were meant to have the united edges, below. Their counts of edges and the order of our edits suggest that they ran without, so they are listed here.

**The largest cause is the cheaper search for edges.** In one real merger it found 0.90 of the edges' gain, and the sketch alone hid only 0.005. Topics here are so small that a few missed rows decide between offers.
Lower ceilings and fewer visits hide edges too. 37% of the rows ended above their ceilings, where the root cannot see what a pick gains them.

**Wrong guesses:** that the leaves' sketch was at fault; and that more regions with more visits could only help. The pairs are counted by a region's own rows, so more visitors leave each row fewer.

## The edges were already found

The shortlist's own search had found 0.92 of the same gain, with other cells, and its graph was thrown away. The merger now unites the two graphs. That takes 0.03 s of its 4.
On a small instance the offers then come with 0.96 of their gain, for 0.91.

| with united edges | gain | mergers' CPU s | the root's edges |
|---|---|---|---|
| nothing else | 1.009 | 107 | 6.8M |
| routing on as many axes as in 0.6.0 | 1.011 | 126, and slower leaves | 6.7M |
| depth 2, a shortlist of 1.5, and 8,400 pairs | 1.023 | 135 | 8.4M |
| depth 2, and 6.2 visits | 1.024 | 146 | 9.2M |
| depth 3, 5.2 visits, and a shortlist of 1.5 | 1.026 | 137 | 11.3M |
| **depth 3, 6.2 visits, and a shortlist of 1.5** | **1.036** | 173 | 11.7M |

We kept the last, which is about 1.00 of 0.6.0's gain. We first took 5.2 visits, since bytes bound a large job, but that missed the aim. A depth of 2.5 would round to the same ceilings as 2 here. Jobs with up to 2M sampled rows keep a depth of 2.

## A second generator still misses

`Documents(3_200_000, 768, 112)`, whose clusters overlap, was not tuned on. 0.7.0 has 0.957 of 0.6.0's gain there. **With 5.2 visits it has 0.975,** and the final 6.2 were not run.
Its mergers took 493 CPU s in 0.6.0, 119 in 0.7.0, and 164 with 5.2 visits.
No saving was undone on it. The search for edges is the first suspect, since 0.6.0 gave it three times the pairs.

## The whole job

A `select` of 50,000 from 3.2M rows of 768 numbers ran on 32 idle cores, at `fe6f8802` and `368c40d6` in turns.

| | 0.7.0 | With united edges |
|---|---|---|
| Gain, as a share of 0.6.0's | 0.966 | 1.000 |
| Seconds | 62.6, 56.1, 55.8 | 65.0, 57.5, 58.4 |
| CPU seconds | 906.6, 786.5, 769.7 | 858.5, 785.7, 788.6 |

So it takes about 4% longer, and the same CPU time.

## Not measured

The full size was not run, and its root may get up to 1.8 times the edges.
The panel's `widetopics-k50000` has no stored figures yet, and its other long jobs were not run again.

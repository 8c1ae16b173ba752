# Fewer edges, and fewer pairs

## The problem

On 1,000 cores the root took 3.3 s of the main job's 13.6, for 55M edges. On one box leaves and mergers took a CPU second for each partition.
The dense products run at 0.7 to 0.9 of the multiplier's peak, so past the loops around them only fewer pairs and edges can help.

Gains are over a random subset, as a share of f00d4ff's, on a fixed sample of rows. They repeat to 0.0003. CPU seconds are from a full box with VNNI, and equal runs differed by a third, so we
trust only large changes in them, and counts.

## Which edges the root needs

The main job's real root, replayed. The job had about 0.003 to spare above 0.1.0's value.

| change, each alone | edges | gain |
|---|---|---|
| none | 55M | 1 |
| the lesser half of all edges dropped; three quarters | 27M; 14M | 0.9963; 0.9809 |
| the lesser half dropped, and the rest lowered by the cut, which is the same as lower ceilings | 27M | 0.9869 |
| the lesser half dropped, and the rest raised by the cut | 27M | 0.9978 |
| the lesser half dropped, and a fifth of their sum kept as a row of the offer's own | 27M | 0.9938 |
| half of the rows | 28M | 0.9949 |
| half of the rows, with the others' gains as a row of the offer's own (a control variate) | 28M | 0.94 to 0.95 |
| **each offer drops its edges under 0.7 of their mean** | 29M | **0.9987** |
| that, with a pool of 2.5 k | 22M | 0.996 |

**Wrong guess:** that an offer's total gain is most of what the root needs, and overlap a correction. Any weight on the total lost: 0.15 of it cost 0.026.
The root is there to see overlap. Dropping an edge is not the same as lowering the ceiling, since the edges that stay keep their whole gain.

The root pulls 190 MB for 262, and takes 1.4 to 1.8 CPU s for 3.0. Its swaps at k = 2,500 take half as long, for 0.002.

The first rule applied to every job, scaled by the offer's count of edges. It cost a long tail at 768 dimensions 0.016. There every row is sampled, an offer's edge to
its own row is a hundred times the others, and they all look faint. No job of our usual set showed more than 0.004. The rule now needs 128 sampled rows a pick.

## The check

The root checks its picks by a search from every offer. A quarter of that search's pairs lost 0.005 on the corpus, where there is nothing to rescue.
So misses were raising false alarms, and each cost a good pick.

| the search | pairs | corpus 6.4M | long tail, 384 | long tail, 768 |
|---|---|---|---|---|
| one | 1 | 1.0000 | 1.0004 | 1.0000 |
| one | 0.25 | 0.9950 | 0.9923 | 0.9976 |
| one | 4 | 0.9999 | 1.0009 | 1.0007 |
| a rough one, then a close one for the 8 to 18% that are still above their ceilings | 0.72 | 0.9999 | 1.0010 | 1.0007 |

We kept the last, at 0.46 of the pairs. Two parts of a merger's check changed no gain by more than 0.0002, each alone: an eighth of the pairs to find a missed row's nearest candidate (we kept a quarter), and serving its
rows in steps of 16 times, not 4. The two were 12 and 16% of a wide merger; the saving is counted in pairs, as it is under the box's noise.

## A merger's shortlist

Its effort followed the visitors without bound.

| effort, on 6.4M rows | k = 2,500: gain, CPU s | 10,000 | long tail, 50,000 |
|---|---|---|---|
| by the visitors | 1, 14 | 1, 18 | 1, 33 |
| by the candidates alone | 0.997, 9 | 0.996, 13 | 0.986, 32 |
| **by the visitors, up to three times that** | about 0.996, 8 | about 0.998, 12 | unchanged |

In the main job twice the effort gains 0.0004, and half loses 0.003.

## Ceilings from small shares

A share of 20,000 rows guesses a ceiling among 50,000 picks from 3,000 of its own.

| change, each alone | 100,000 topics | sheets | taxonomy | documents | near copies | uneven spreads |
|---|---|---|---|---|---|---|
| a quarter of the share's picks, not a sixth | 1.009 | 1.010 | 1.004 | 0.998 | 0.984 | 0.997 |
| depth 4, not 2.5 | 1.012 | 1.017 | 1.008 | 1.003 | 1.000 | 0.994 |
| deeper by the root of how far the guess reaches | 1.005 | 1.005 | 1.009 | 0.978 | 1.001 | 1.000 |
| **the same, up to 1.5 times** | 1.011 | 1.015 | 1.005 | 1.002 | 1.000 | 0.996 |
| the same edges, with gains from a higher loss | 1.007 | 1.015 | 1.004 | 1.001 | 0.993 | 0.999 |

The bold row was run with the first rule for faint edges, which is the 0.004 in its last column. **Wrong guess:** that the number of picks mattered. It was the depth that the guess ended at.

## Work that was done twice, or fought over

| found by | cause | change, alone |
|---|---|---|
| 3 to 7 s of "dispatch" in every wide job's leaves | A leaf learns its output's size after its greedy. If that passed the memory set aside, it started over | It takes free memory in place. Four leaves of 200,000 x 768: 79 to 53 CPU s, one run each. Eight on a quiet box, with another seed, were no faster: 7.0 s against 6.0 |
| BLAS threads that spun for minutes on a full box | In a user's Python process, each task's `eigh` had a pool as wide as the box | One BLAS thread during a job. Scoring 800,000 x 384 on 32 cores: 2.5 to 3.6 s, then 0.7 to 1.1, four runs each |

The panel had hidden the second, as it limits BLAS itself. So does the command line.

## What buys time only with quality

On 6.4M rows of the corpus, where leaves run a shortlist twice. The corpus at k = 2,500 is at 0.98 of 0.2.0 already, so we kept none.

| change | gain at k = 1,000; 2,500; 10,000 | leaves' CPU |
|---|---|---|
| half the edges | 0.988; 0.992; 0.998 | 0.8 to 0.95 |
| that, from twice the rows, each with its best half | 1.002; 0.999; 0.999 | 1 |
| that, from four times the rows | 1.007; 0.995; 0.982 | 0.6 to 1 |
| half the edges, half the second pass, and a bonus for each edge, since a count varies less than a sum | 0.976; 0.983; 0.992 | 0.8 |
| k stand-ins, and half the second pass | 1.005; 0.980; 0.990 | 0.7 to 0.8 |
| k stand-ins, and 0.6 of the pairs | 0.999; 0.994; 0.991 | 0.8 to 0.9 |

A quarter of a leaf's time costs about 0.01, however it is taken. Elsewhere:

- A leaf that sends every row, at a quarter of its effort: -0.035 on sheets, through worse ceilings, and no time saved.
- A root that has every row, with 0.55 of its shortlist's pairs: -0.003 to -0.008, for about a seventh.
- A third of a merger's cells, or a shortlist of 1.1 times its offers: up to -0.007, and no time saved that we could see.
- `documents`, which closes 0.94 of the gap, has no one cause. A pool of 6 k gains 0.006, a recall of 0.97 gains 0.005, and more pairs or visits nothing.

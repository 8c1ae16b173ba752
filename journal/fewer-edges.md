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

## Whole jobs

[figures-before-0.7.0.md](figures-before-0.7.0.md#one-box) has the final code (b79f2f7) against 0.2.0. These are the other comparisons, on a quiet 32-core AMD EPYC with AVX2 only unless stated.

**Against [the baseline](baseline.md),** in turns: `python -m bench.job --points 6400000 --data-seed 90817 -k 50000 --no-check`. The job takes 0.42 of the baseline's time, by medians.
The baseline's leaves and its snapshot are faster. The values were not checked separately.

| | Seconds | leaf, merge, root, score: medians | CPU seconds: median | Snapshot | Value |
|---|---|---|---|---|---|
| b79f2f7 | 14.3, 13.7, 13.6 | 2.8, 3.2, 1.3, 6.3 | 358 | 1.5, 1.8, 1.7 s | 4,458,415 |
| 8754b56 | 35.3, 31.8, 32.6 | 0.8, 9.9, 4.4, 17.3 | 861 | 1.4, 1.1, 0.7 s | 4,442,358 |

**Another seed.** With `--data-seed 4417`, 9f642b3 took 0.58, 0.56, 0.49, 0.54 and 0.58 of 0.2.0's time for k = 100, 1,000, 2,500, 10,000 and 50,000.
At 768 dimensions it took 0.61: 32.9, 36.9 and 27.2 s, against 53.6, 65.9 and 50.7. With seed 90817 0.2.0 needs 67 to 71 s, so its wide job varies much with the data.

**A wrong clock.** From 9caa822 to f443d20, `bench.rivals` read the calling thread's CPU time, which says nothing of a cluster's job. The three comparisons
in the next table are older than that. For the jobs of `centres`, on one core, the two clocks agreed within 0.03 s.

### Earlier commits

The first table ran on an 8-core AMD EPYC with VNNI.

`python -m bench.rivals scoring|kmeans|apricot`, on one machine, with the peers' BLAS on AVX-512. Every value is checked.

| Task | medoid | Peer | Peer's time / ours | Peer's value / ours |
|---|---|---|---|---|
| The main job on 8 x 200,000 points, against NumPy float32 only scoring its answer (8479dfd) | 9.0, 9.5, 9.6 s | 13.4, 14.4, 14.7 s | 1.5 | |
| 4M points, k = 20,000, against FAISS k-means, the nearest points and scoring (891833a) | 15.1, 18.4, 18.7 s | 797 s | 43 | 0.989 |
| 200,000 points, k = 5,000, in process on one core, against apricot on a FAISS graph of 100 neighbours (8479dfd) | 2.8 s | 62 s | 22 | 0.998 |

On 32 cores with AVX2 only, and 32 x 200,000 points, the first comparison is close: the job took 27.4, 26.4 and 23.0 s, and NumPy
28.2, 28.0 and 25.4 s (010660f). The k-means and apricot figures are single runs.

**In process, against k-means** followed by the point nearest to each centre: the jobs of `python -m bench.rivals centres`, with k = 1,000, each on one
core of a 32-core AMD EPYC with AVX2 only. The nine jobs of medoid and the peers ran side by side, in turns with the three of 0.2.0.
The peers neither rank nor score their picks, of which SuperKMeans repeats 2 to 5%, and FAISS up to 1.2%.

| Seconds | 200,000 x 64 | 100,000 x 768 | 1M x 384 | Share of medoid's gain over random |
|---|---|---|---|---|
| medoid (1069480) | 6.3, 5.0, 4.4 | 15.3, 15.0, 15.8 | 51.5, 50.9, 48.6 | 1 |
| medoid 0.2.0 | 3.6, 3.4, 3.2 | 15.0, 12.4, 12.3 | 76.5, 72.4, 71.4 | 1.00, 0.97, 1.01 |
| hierarchical SuperKMeans 0.2.0 | 0.9, 0.8, 0.8 | 4.6, 4.8, 4.5 | 20.0, 21.6, 21.2 | 0.59, 0.53, 0.60 |
| FAISS 1.16.1 k-means | 10.6, 11.4, 11.9 | 45.4, 47.1, 46.6 | 68.8, 68.9, 68.2 | 0.81, 0.86, 0.93 |

**SuperKMeans is faster at every size, and 0.2.0 at the two smaller ones.** SuperKMeans was ahead with VNNI too: on a busy machine it took 0.5 and 4.0 s
at those two, medoid 1.7 and 5.7 s, and FAISS 6.2 and 26 s (5e39ad2, medians of three).

**One box, against 0.2.0.** A cluster on one quiet AMD EPYC with 32 cores and AVX2 only, with a node for each partition. The two took turns, with the seeds 4101 to 4103.
The values were not checked separately. First b6bbfff, on `Corpus(6_400_000, 64, 738291)` in 32 partitions. **k = 100 is slower,** in its leaves.

| k | | Seconds | Ratio of medians | leaf, merge, root, score: medians | Value against 0.2.0's |
|---|---|---|---|---|---|
| 50,000 | b6bbfff | 16.9, 17.0, 16.9 | 0.71 | 3.4, 4.0, 1.4, 7.8 | 1.0000 |
| | 0.2.0 | 25.6, 23.3, 23.8 | | 6.4, 6.6, 1.6, 8.9 | |
| 10,000 | b6bbfff | 11.2, 10.9, 9.8 | 0.80 | 4.4, 2.3, 1.6, 2.3 | 1.0000 |
| | 0.2.0 | 14.7, 13.4, 13.6 | | 5.3, 3.6, 1.9, 2.8 | |
| 2,500 | b6bbfff | 6.9, 6.7, 6.5 | 0.64 | 2.6, 2.1, 1.0, 0.9 | 0.9989 |
| | 0.2.0 | 10.5, 10.5, 11.0 | | 3.0, 1.4, 5.0, 1.0 | |
| 1,000 | b6bbfff | 4.2, 3.8, 3.9 | 0.85 | 1.9, 0.9, 0.5, 0.6 | 1.0002 |
| | 0.2.0 | 4.6, 4.7, 4.8 | | 1.7, 0.5, 1.7, 0.6 | |
| 100 | b6bbfff | 2.6, 2.6, 2.4 | 1.18 | 1.1, none, 1.0, 0.3 | 1.0004 |
| | 0.2.0 | 2.2, 2.2, 2.4 | | 0.7, none, 1.2, 0.3 | |

Then k = 50,000 on `LongTail(1_600_000, 768, 90210, "float16")` of `bench.generators.topics`, a seed and size that nothing was tuned on, in 8 partitions.
A random subset has 1,149,315, so the gain over it is twice 0.2.0's.

| | Seconds | Ratio of medians | leaf, merge, root, score: medians | Value: median |
|---|---|---|---|---|
| aac1081 | 45.1, 40.4, 43.9 | 0.73 | 14.7, 17.5, 3.2, 7.5 | 1,216,506 |
| 0.2.0 | 61.3, 48.4, 60.4 | | 12.7, 26.9, 3.6, 13.5 | 1,182,988 |

**`select --from`** of 1M x 64 with k = 1,000, on that 32-core machine (`python -m bench.threads`). The median of three, in seconds, from the start of the command to its end:

| Cores | 1 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| 5e39ad2 | 14.2 | 5.8 | 5.2 | 4.3 | 4.0 |
| 0.1.0 | 19.9 | 5.9 | 5.1 | 4.9 | 5.1 |

Starting and reading take about 1.5 s of each. One process gains little past 16 cores, also on 6.4M rows.

**A cluster on 32 cores** with AVX2 only: `python -m bench.job --points 6400000 -k 50000 --no-check`, each commit in turns with f321d83.

| Commit | Runs | Snapshot | Value |
|---|---|---|---|
| f321d83 | 23.2, 22.0, 23.1 s | 2.9 s | 4,447,360 |
| 0.1.0 | 27.3, 27.1, 25.3 s | 1.2 s | 4,443,648 |

# Which numbers earn their place

The tree had 58 tuning numbers and about as many module constants, each added for the job that was in hand. We ran the panel without
each of them, and without each mechanism. The rule: what moves no job by 0.01 and saves no tenth of any job's time can go.

## Method

`python -m experiments.ablation`, at commit a847f56, made 183 single changes on 52 jobs:

| jobs | quality is |
|---|---|
| the 26 generated jobs of the tuning half | gain over random, as a share of the better release's |
| 15 planted ones, `p-` below | share of the best planted picks' gain |
| 11 of 20,000 to 300,000 rows, `s-` below | gain over random, as a share of the unchanged tree's |

`p-little-left` is a large form of the case with given points in `tests/tree/test_misleading.py`, and is not in the runner. The small jobs were added when the first results came in. The panel has only two jobs that one task takes whole, and its job by hash ends in two
rounds. Without them the central candidates looked worthless, and they are worth 0.07.

- **Quality repeats well.** Over four seeds most jobs vary by under 0.002. The two jobs with k = 10 on blobs vary by 0.07, and tell almost nothing.
- **Time does not.** On eight-core virtual machines (AMD EPYC), with every core busy, one job's CPU time varied by a fifth between equal runs, and
  the sum over jobs by 0.04. So "a tenth of one job" cannot be told from one run, and we went by the sums.
- A stage that never ran a changed line was reused. With the long jobs below, it all took 116 core-hours.
- The five real jobs ran only with the verdicts together. The constants of `costs.py`, `ration.py`, `few.py` and the wire formats were not varied, nor were some twenty others that size a block or a trial.

## Verdicts

**Delete.** With dues by need, `sample_urn` and the merger's check, which [proved useful after all](#jobs-made-for-one-guard), these are `needless` in `experiments/ablation_changes.py`.

| | alone |
|---|---|
| further rounds of the check (`_CHECKS`) | -0.001 |
| the ceilings' `stretch`, and their `_LEAST_ROWS` | 0 to +0.005; -0.002 |
| `least_step` | -0.004 |
| the second round of k-means before the central candidates | -0.006 |
| swaps in the first 100 of the ranking | 0.02 of the head, which is its noise |
| the mergers' finalist | won only when another change had broken the search |
| the least of `cells` | binds under 131,072 rows, which meet no frame unless the capacity is lowered or they have over 1,024 dimensions |
| `_HUB_EDGES`, `_LEAST_OFFERS`, the bound on the cells' training | never change an output. We did not work out where they would |
| `_TRIAL_PICKS` | -0.002 |
| the second share in the choice of the route for heavy rows | never binds; it would if 0.5 to 0.9 of the demand lay in them |

**Merge.**

| | into | effect |
|---|---|---|
| `rows_per_stand_in` | the leaf's 32 | 0.001 |
| `greedy._TRIAL_ROWS`, `_TRIAL_HUBS` | `trial_rows` | -0.004 |
| greedy's `least_rows` and `rows_per_pick` | the tree's `rows` and `rows_per_pick` | equal already; up to +0.012 |
| `edge_pairs` | `merger_pairs` | -0.003 |
| greedy's `visits` | `_MOST_VISITS` | a mean of +0.005, and +0.040 on `corpus1m-k50000`, for 0.08 more time. 32 gives two thirds of that for 0.02 |
| both ends of `leaf_pairs`, and the factor for few leaves | 2,000 | -0.008; leaves take 0.84 of their time |
| `whole_rows` | `whole_numbers` | never binds, as the default capacity is the same |
| both ends of `ceiling_depth` | 3.5 | +0.002 to +0.008, if the main job's root has time for three quarters more edges |

**Keep, though the rule would delete them.**

| | why |
|---|---|
| the root's check, and an offer's worth above the ceilings | Alone they move no job by 0.005. But they stand behind the ceilings. With rougher ones (no second shortlist in the leaf) `blobs-given` keeps 0.967 with the root's check, and without it has 0.950 and loses three clusters |
| the leaf's second shortlist | No generated job misses it, but `sentences-given` loses 0.02 |
| `price` | At 0.5 no planted job here loses. Of 187 drawn ones, four fell from 1.0 to between 0.69 and 0.92; we traced two of them to it |
| `_FIRST_JUDGES` | It changes no answer, but halves the root's time |
| `_MOST_CELLS`; `_SHARED_ROWS_PER_PICK` | They never bind here. The first keeps a cell's number within 16 bits. The second binds above k = 512, for a target of over 65,536 rows |
| the ranking's `_LEAST_ROWS` | 0.05 of the head |
| the leaf's finalist | It never won under the real settings. The bound in docs/algorithm.md rests on it |
| `exact_pairs`, `least_pairs`, the "nearest" finalist | for inputs smaller than any here |
| `_HUB_SHARE`, `_CROWDED`, a target's stand-ins | Guards for instances that these jobs do not hold. Nothing here bound them |
| the tree's `visits`; the most of `candidates_per_pick` and of `leaf_pairs`; `merger_picks` | They set the main job's traffic and time. They bind above 110 regions; 250 leaves; k = 6,400 to 32,000; and 384,000 picks |
| the most of `rows`, `cells` and `regions`; `_REGION_ROWS`; `most_swapped_edges` | Memory and the root's time. They bind above k = 106,000; 16M rows; 12M picks; 7M rows of 64 numbers; 26M edges |
| the least of `regions`, and `picks_per_region` | They give idle cores work, which CPU time does not show. Without the second, jobs move by -0.012 to +0.011 and pull as little as half the bytes |
| `least_candidates` | -0.009 by hash, and few jobs here have a k small enough to need it |

Everything else moves some job by 0.01 or more, or only sets the size of a trial or a fit, which must have some value. Keep it.

**Wrong guess:** that changes which are harmless alone are harmless together, and on other data. Our first list also had the root's check, the
second shortlist and a higher price. Each did no harm alone. Together they lost 0.015 on `blobs-given`, 0.021 on `sentences-given` and 0.3 on drawn stars.

The final list moves the five real jobs by at most 0.002, `blobs-given` by 0.001, `tail768-k10000` by -0.003 and `manytopics-k20000` by -0.006. Three of those four drawn instances are
back at 1.0. The fourth, with k = 10 and given points that prove half, stays at 0.87. On the other jobs only the longer first list was run, and lost at most 0.007.

## Jobs made for one guard

A guard against data that the panel lacks passes any such ablation. So for five of them we wrote the data that each was meant for, at commit 9ada232.

| without | the data | share of the gain | |
|---|---|---|---|
| dues by need | One domain of sixteen has a thousand times the weight, and the leaves send every row | **0.42**, where no job above lost over 0.005 | keep |
| `sample_urn` | 99.5% or more of the rows are copies of one | 0.96 to 1.00 in six jobs; 0.89 with a small sample | keep |
| the merger's check | 56 jobs with 200 to 3,000 piles of copies among noise, and k from 0.9 to 5 times as many | 0.995 or more. But a test by hash, with one pile of 95% of the rows, loses 2 clusters of 100 | keep |
| `_HUB_EDGES` | 34 jobs with small stars beside dense clusters | 0.995 or more | delete |
| `_LEAST_OFFERS` | 10 jobs with k up to 1,000, small capacities, and all the gain in one region | 1.00 or more | delete |

`tests/tree/test_uneven_demand.py` holds the first two, and `test_tree.py` the third. After the search had changed, at 18d0ff5, we ran 58 of these jobs and eight of the panel's again.
Without the last three the worst was 0.992, and -0.002 on the panel. The last two are gone.

## Less effort

No setting saves a tenth of the time for under 0.005 on every job. Times are sums over the panel's jobs with mergers; the mean and the worst leave out k = 10.

| change | leaves' time | mergers' | mean | worst |
|---|---|---|---|---|
| half the leaves' pairs | 0.84 | | -0.006 | -0.017 |
| half of `merger_pairs` | | 0.89 | -0.005 | -0.015 |
| half of `edge_pairs` | | 0.89 | -0.003 | -0.009 |
| half the edges (`pairs_per_edge` 160) | 0.86 | 1.01 | -0.007 | -0.024 |
| half of all three pairs, with the edges kept | 0.84 | 0.78 | -0.003 | -0.021 |
| a quarter, likewise | 0.79 | 0.66 | -0.008 | -0.044 |
| half of the tree's `visits` | 0.97 | 0.90 | -0.005 | -0.017 |
| a frame with twice the cells and pairs, and five rounds | 1.00 | 0.90 | +0.005 | -0.003 |
| half the pairs, that frame, greedy's `visits` at 32, and the first list of deletions | 1.06 | 0.72 | +0.004 | -0.007; -0.033 on `sentences-given` |

A quarter of the pairs leaves two thirds of the time, so no choice of numbers makes these stages twice as fast. The frame is the one free gain, as a job does
not pay for it. `cell_share` 0.15 and `shortlist_per_pick` 3 are also a little better than what we had.

## The long jobs

`python -m bench.panel --long` at the same commit, on those machines with eight threads. Every answer passed the independent check.

| job | of the better release's gain | CPU s: leaves, mergers, root, scoring | GB to the mergers | small topics with no pick |
|---|---|---|---|---|
| `corpus200m-k50000` | 1.000: a value of 141,022,872 | 1,306, 246, 6, 1,792 | 7.5 | |
| `tail200m-k50000` | 1.058, of 0.2.0 alone | 1,682, 288, 5, 2,211 | 7.5 | 3,732 of 14,051 |
| `corpus20m-k50000` | 1.011 | 249, 170, 6, 240 | 5.5 | |
| `tail20m-k50000` | 0.998 | 217, 138, 5, 190 | 5.5 | 2,851 of 14,054 |
| `tail20m-k2500` | 0.994 | 105, 21, 2, 30 | 0.6 | 18,120 of 19,708 |
| `manytopics20m-k50000` | 1.015 | 231, 141, 5, 198 | 5.5 | 476,010 of 492,507 |

With the first list of deletions, the three jobs of 20M rows and k = 50,000 gave 1.012, 1.003 and 1.017.

## Every change

*Binds* counts the jobs in which any task's output changed, and the other columns are over those. Quality is a difference, with the job's standard deviation over seeds.
The worst and the best job are those furthest beyond their noise. *Head* is the worst change in the gain of the first 10 to 2,500 picks, as a share. Costs are ratios:
CPU time in sum and then by job, bytes pulled before scoring, and the most that one task grew. `same` and `seed` show the noise. `none` is a bound that is gone.
An unfinished run is `p-wide-decoys` out of memory beside its neighbours or, for `picks_per_stand_in=1`, `p-big-stars` taking over four times as long.

| change | binds | worst (noise) | best (noise) | head | CPU | of a job | bytes | memory |
|---|---|---|---|---|---|---|---|---|
| `fixed-leaf-pairs` | 31 | -0.008 tail6m-k50000 (.000) | +0.009 p-decoys (.002) | -0.02 | .98 | .69 to 1.81 | .96 to 1.03 | .88 to 1.11 |
| `greedy.cell_share=0.15` | 40 | -0.004 blobs-given (.001) | +0.014 corpus1m-k50000 (.000) | -0.01 | 1.00 | .84 to 1.56 | .98 to 1.03 | .90 to 1.19 |
| `greedy.cell_size=128` | 36 | -0.005 tail6m-k50000 (.000) | +0.001 corpus1m-k50000 (.000) | -0.00 | .99 | .76 to 1.32 | .97 to 1.09 | .91 to 1.05 |
| `greedy.cell_size=16` | 32 | -0.000 p-wide-decoys (.000) | +0.005 fewtopics-hash (.001) | -0.01 | 1.00 | .78 to 1.31 | .98 to 1.06 | .85 to 1.09 |
| `greedy.cells._CROWDED=1000000000` | 0 |  |  |  |  |  |  |  |
| `greedy.cells._MOST_CELLS=32000` | 0 |  |  |  |  |  |  |  |
| `greedy.cells._NEIGHBOURS=8` | 11 | -0.004 sheets-coverage (.002) | +0.000 p-target (.000) | +0.00 | 1.01 | .86 to 1.27 | .94 to 1.02 | .89 to 1.24 |
| `greedy.cells._ROUNDS=1` | 41 | -0.002 tail6m-k50000 (.000) | +0.003 s-sheets (.001) | -0.02 | 1.01 | .78 to 1.23 | .99 to 1.09 | .92 to 1.17 |
| `greedy.cells._TRAINING_ROWS=12` | 41 | -0.002 fewtopics-hash (.001) | +0.007 s-blobs (.002) | -0.00 | 1.00 | .73 to 1.32 | .93 to 1.09 | .86 to 1.14 |
| `greedy.cells._TRIAL_HUBS=512` | 11 | +0.000 p-target (.000) | +0.000 p-target (.000) | +0.00 | 1.04 | .85 to 1.39 | 1.00 to 1.01 | .93 to 1.06 |
| `greedy.central=1` | 17 | -0.023 s-blobs (.002) | +0.008 corpus1m-k50000 (.000) | +0.00 | .97 | .66 to 1.21 | 1.00 to 1.00 | .95 to 1.24 |
| `greedy.cut=none` | 44 | -0.021 corpus3m-k2500 (.001) | +0.020 p-hub3 (.009) | -0.16 | .98 | .64 to 1.26 | .99 to 1.10 | .86 to 1.18 |
| `greedy.dense_share=0.99` | 41 | -0.022 s-blobs (.002) | +0.001 s-cloud (.000) | -0.01 | 1.00 | .65 to 1.49 | .97 to 1.04 | .87 to 1.81 |
| `greedy.depth=2` | 40 | -0.036 s-cloud (.000) | +0.000 p-target (.000) | -0.01 | 1.01 | .77 to 1.15 | 1.00 to 1.00 | .77 to 1.10 |
| `greedy.evidence._LEAST_SCORE=1e-06` | 1 | -0.000 p-rbf (.000) | -0.000 p-rbf (.000) | +0.00 | 2.72 | 2.72 to 2.72 | .77 to 0.77 | 1.68 to 1.68 |
| `greedy.evidence._SAFE_SHARE=0.0001` | 10 | -0.614 p-rbf (.000) | +0.000 p-big-stars (.000) | +0.00 | .47 | .18 to 1.31 | .14 to 1.08 | .23 to 1.05 |
| `greedy.exact_pairs=0` | 0 |  |  |  |  |  |  |  |
| `greedy.greedy._TRIAL_ROWS=512` | 1 | -0.004 s-coverage (.002) | -0.004 s-coverage (.002) | +0.00 | 1.18 | 1.18 to 1.18 | 1.00 to 1.00 | 1.00 to 1.00 |
| `greedy.least_pairs=1` | 4 | -0.005 s-hash (.001) | +0.000 s-spreads (.000) | +0.00 | .87 | .71 to 1.01 | 1.00 to 1.00 | 1.00 to 1.12 |
| `greedy.least_rows=0` | 8 | -0.387 s-blobs-k10 (.081) | -0.000 s-cloud (.000) | +0.00 | .93 | .60 to 1.34 | 1.00 to 1.00 | .55 to 1.27 |
| `greedy.least_step=0` | 39 | -0.004 s-blobs (.002) | +0.003 s-cloud (.000) | -0.01 | 1.03 | .76 to 2.20 | .99 to 1.03 | .85 to 1.18 |
| `greedy.least_step=1` | 45 | -0.017 sheets-k20000 (.000) | +0.047 s-blobs (.002) | -0.03 | .97 | .70 to 1.32 | .97 to 1.02 | .88 to 1.12 |
| `greedy.pairs_per_edge=160` | 46 | -0.024 sheets-k20000 (.000) | +0.004 blobs-given (.001) | -0.07 | .96 | .65 to 1.44 | .94 to 1.12 | .84 to 1.18 |
| `greedy.pairs_per_edge=320` | 47 | -0.077 sheets-k20000 (.000) | +0.000 p-big-stars (.000) | -0.08 | .92 | .59 to 1.16 | .97 to 1.33 | .70 to 1.41 |
| `greedy.price=0` | 13 | +0.000 p-target (.000) | +0.007 p-decoys (.002) | +0.00 | 1.17 | .86 to 1.47 | 1.00 to 1.29 | .91 to 2.30 |
| `greedy.price=0.5` | 9 | +0.000 p-misses (.000) | +0.026 p-hub3 (.009) | +0.00 | .92 | .59 to 1.04 | .99 to 1.00 | .92 to 1.40 |
| `greedy.ranking._LEAST_ROWS=0` | 50 | +0.000 p-clumps (.000) | +0.000 p-clumps (.000) | -0.05 | 1.01 | .79 to 1.39 | 1.00 to 1.00 | .77 to 1.24 |
| `greedy.ranking._LENGTHS=()` | 50 | +0.000 p-clumps (.000) | +0.000 p-clumps (.000) | -1.21 | 1.00 | .67 to 1.39 | 1.00 to 1.00 | .77 to 1.24 |
| `greedy.ranking._LENGTHS=10,100,1000` | 18 | +0.000 corpus1m-k50000 (.000) | +0.000 corpus1m-k50000 (.000) | -0.05 | 1.01 | .95 to 1.12 | 1.00 to 1.00 | .88 to 1.12 |
| `greedy.ranking._PAIRS=0` | 42 | +0.000 p-next-to-nothing (.000) | +0.000 p-rbf-whole (.000) | -0.23 | 1.01 | .71 to 1.38 | 1.00 to 1.00 | .88 to 1.12 |
| `greedy.recall=0.5` | 12 | -0.090 p-hub3 (.009) | +0.000 p-target (.000) | +0.00 | .62 | .40 to 1.05 | .55 to 1.00 | .59 to 1.00 |
| `greedy.recall=0.97` | 11 | +0.000 p-target (.000) | +0.060 p-decoys (.002) | +0.00 | 2.14 | .82 to 3.75 | 1.00 to 1.66 | 1.00 to 2.55 |
| `greedy.rows_per_entry=8` | 16 | +0.000 p-target (.000) | +0.000 p-target (.000) | -0.00 | .99 | .75 to 1.24 | 1.00 to 1.00 | .97 to 1.05 |
| `greedy.rows_per_hub=6` | 6 | -0.177 blobs-k10 (.066) | +0.000 p-big-stars (.000) | +0.00 | .80 | .70 to 1.35 | .86 to 1.02 | .82 to 1.03 |
| `greedy.rows_per_pick=200` | 8 | -0.003 p-target (.000) | -0.001 s-cloud (.000) | +0.00 | .94 | .71 to 1.18 | 1.00 to 1.00 | .71 to 1.09 |
| `greedy.rows_per_pick=800` | 7 | +0.000 p-target (.000) | +0.012 s-coverage (.002) | +0.00 | 1.00 | .93 to 1.11 | 1.00 to 1.00 | 1.00 to 1.24 |
| `greedy.rows_per_stand_in=1` | 2 | -0.001 corpus1m-k50000 (.000) | -0.001 corpus1m-k50000 (.000) | +0.00 | 1.03 | .94 to 1.04 | 1.00 to 1.00 | 1.00 to 1.01 |
| `greedy.rows_per_stand_in=32` | 2 | +0.001 corpus1m-k50000 (.000) | +0.001 corpus1m-k50000 (.000) | +0.00 | .97 | .95 to 0.97 | 1.00 to 1.00 | .94 to 1.00 |
| `greedy.settle._CHECKS=0` | 21 | -0.006 fewtopics-hash (.001) | +0.004 tail384-k25000 (.000) | -0.00 | .99 | .85 to 1.20 | 1.00 to 1.00 | .77 to 1.10 |
| `greedy.settle._CHECKS=1` | 11 | +0.000 quarter-p100 (.000) | +0.002 tail6m-k50000 (.000) | -0.01 | 1.02 | .95 to 1.07 | 1.00 to 1.00 | .88 to 1.12 |
| `greedy.settle._LLOYD_ROUNDS=1` | 14 | -0.006 s-sheets (.001) | +0.001 corpus1m-k50000 (.000) | +0.00 | .95 | .80 to 1.43 | 1.00 to 1.00 | .94 to 1.24 |
| `greedy.settle._MOST_EDGES=16777216` | 1 | -0.017 corpus1m-k50000 (.000) | -0.017 corpus1m-k50000 (.000) | +0.00 | 1.12 | 1.12 to 1.12 | 1.00 to 1.00 | .89 to 0.89 |
| `greedy.settling_pairs=1250` | 10 | -0.076 s-blobs (.002) | +0.001 s-sheets (.001) | +0.00 | .94 | .81 to 1.11 | 1.00 to 1.00 | .95 to 1.24 |
| `greedy.shortlist._HUB_EDGES=0` | 0 |  |  |  |  |  |  |  |
| `greedy.shortlist_pairs=1500` | 13 | -0.053 s-copies (.004) | +0.014 s-blobs (.002) | +0.00 | .91 | .64 to 1.14 | 1.00 to 1.00 | .84 to 1.02 |
| `greedy.shortlist_per_pick=3` | 17 | -0.000 corpus1m-k50000 (.000) | +0.027 s-blobs (.002) | +0.00 | .97 | .71 to 1.32 | 1.00 to 1.00 | .89 to 1.00 |
| `greedy.swap_passes=0` | 42 | -0.637 p-rbf-whole (.000) | +0.000 p-next-to-nothing (.000) | -0.02 | .99 | .76 to 1.46 | 1.00 to 1.00 | .77 to 1.25 |
| `greedy.swap_passes=1` | 37 | -0.004 sheets-k20000 (.000) | +0.000 p-next-to-nothing (.000) | -0.01 | 1.00 | .79 to 1.38 | 1.00 to 1.00 | .88 to 1.12 |
| `greedy.visits=64` | 37 | -0.001 sheets-k20000 (.000) | +0.040 corpus1m-k50000 (.000) | -0.01 | 1.09 | .88 to 1.70 | .95 to 1.03 | .91 to 1.20 |
| `greedy.visits=8` | 41 | -0.021 corpus1m-k50000 (.000) | +0.000 p-target (.000) | -0.02 | .96 | .74 to 1.33 | .97 to 1.04 | .92 to 1.23 |
| `half-ceiling-picks` | 22 | -0.020 tail6m-k50000 (.000) | +0.002 copies-k10000 (.000) | +0.00 | .99 | .75 to 1.16 | .95 to 1.01 | .74 to 1.04 |
| `half-leaf-pairs` | 32 | -0.017 corpus3m-k2500 (.001) | +0.009 p-decoys (.002) | -0.01 | .95 | .75 to 1.16 | .96 to 1.06 | .92 to 1.16 |
| `by_region._HUB_SHARE=0.3` | 0 |  |  |  |  |  |  |  |
| `by_region._HUB_SHARE=none` | 0 |  |  |  |  |  |  |  |
| `by_region._LEAST_OFFERS=0` | 0 |  |  |  |  |  |  |  |
| `leaves._LEAVES_WITH_NEEDS=none` | 12 | +0.000 p-few-weights (.000) | +0.001 sheets-k20000 (.000) | -0.01 | .97 | .87 to 1.26 | 1.00 to 1.00 | .97 to 1.12 |
| `leaves._SLACK=1` | 15 | +0.000 p-misses (.000) | +0.000 p-misses (.000) | +0.00 | .98 | .85 to 1.46 | 1.00 to 1.00 | .88 to 1.03 |
| `kernels.axes._REGRET=0` | 5 | +0.003 tail768-k10000 (.001) | +0.012 tail384-k25000 (.000) | +0.00 | 1.00 | .68 to 1.18 | .95 to 1.24 | .88 to 1.15 |
| `kernels.axes._REGRET=0.1` | 7 | -0.033 blobs-given (.001) | +0.000 spreads-k15000 (.000) | +0.00 | 1.03 | .77 to 1.13 | 1.00 to 1.12 | .81 to 1.16 |
| `no-2-bits` | 3 | +0.007 tail768-k10000 (.001) | +0.009 blobs-given (.001) | +0.00 | .97 | .64 to 1.02 | 1.27 to 1.42 | 1.00 to 1.09 |
| `no-ceiling-ranks` | 25 | -0.161 quarter-p1000 (.000) | +0.005 tail384-k25000 (.000) | -0.00 | 1.10 | .74 to 1.79 | 1.00 to 1.29 | .91 to 6.18 |
| `no-ceiling-stretch` | 7 | -0.000 tail384-k4000 (.000) | +0.005 tail6m-k50000 (.000) | +0.00 | .98 | .84 to 1.04 | 1.00 to 1.00 | .84 to 1.24 |
| `no-central` | 17 | -0.068 s-blobs (.002) | +0.006 corpus1m-k50000 (.000) | +0.00 | .92 | .66 to 1.30 | 1.00 to 1.00 | .55 to 1.24 |
| `no-coarse-row-trial` | 1 | -0.099 p-crowd (.000) | -0.099 p-crowd (.000) | +0.00 | .42 | .42 to 0.42 | 1.00 to 1.00 | 1.00 to 1.00 |
| `no-dues-by-need` | 23 | -0.005 tail384-k25000 (.000) | +0.004 domains-filter (.001) | -0.01 | 1.00 | .91 to 1.17 | 1.00 to 1.00 | .90 to 1.16 |
| `no-greedy-frame` | 36 | -0.010 tail384-k25000 (.000) | +0.027 p-hub3 (.009) | -0.03 | .99 | .72 to 1.29 | .96 to 1.18 | .87 to 1.41 |
| `no-half-of-rows` | 2 | +0.000 manytopics-k20000 (.000) | +0.008 tail6m-k50000 (.000) | +0.00 | 1.11 | .93 to 1.19 | 1.00 to 1.66 | 1.02 to 1.28 |
| `no-head-swaps` | 37 | +0.000 p-next-to-nothing (.000) | +0.000 p-next-to-nothing (.000) | -0.02 | 1.01 | .74 to 1.45 | 1.00 to 1.00 | .77 to 1.10 |
| `no-heavy-route` | 3 | -0.950 p-little-left (.000) | +0.000 p-few-weights (.000) | +0.00 | .84 | .61 to 0.99 | .06 to 1.01 | 1.00 to 1.00 |
| `no-leaf-finalist` | 0 |  |  |  |  |  |  |  |
| `no-leaf-hub-rows` | 3 | -0.193 p-hub3 (.009) | +0.000 p-big-stars (.000) | +0.00 | .54 | .42 to 0.75 | .28 to 0.89 | .37 to 0.89 |
| `no-leaf-hubs` | 3 | -0.005 sheets-coverage (.002) | +0.000 p-misses (.000) | +0.00 | .78 | .60 to 0.84 | .98 to 1.00 | 1.00 to 1.02 |
| `no-leaf-narrowing` | 4 | +0.001 tail384-k4000 (.000) | +0.002 tail384-k25000 (.000) | +0.00 | .98 | .80 to 1.11 | 1.00 to 1.03 | .91 to 1.00 |
| `no-leaf-second-shortlist` | 12 | -0.002 tail768-k10000 (.001) | +0.009 p-decoys (.002) | +0.00 | .93 | .69 to 1.05 | .96 to 1.01 | .86 to 1.07 |
| `no-least-leaf-pairs` | 8 | -0.151 blobs-k10 (.066) | +0.000 p-target (.000) | +0.00 | 1.22 | .82 to 1.85 | .99 to 1.03 | 1.00 to 1.09 |
| `no-listing-by-k` | 3 | -0.015 corpus1m-k50000 (.000) | +0.003 s-tail384 (.003) | +0.00 | .89 | .84 to 1.11 | 1.00 to 1.00 | .98 to 0.99 |
| `no-longer-short-lists` | 19 | -0.173 s-blobs-k10 (.081) | +0.003 s-fewtopics (.001) | +0.00 | .96 | .73 to 1.31 | 1.00 to 1.00 | .90 to 1.25 |
| `no-merger-check` | 21 | -0.002 quarter-p1000 (.000) | +0.000 sheets-k20000 (.000) | -0.02 | .94 | .73 to 1.14 | 1.00 to 1.00 | .91 to 1.11 |
| `no-merger-finalist` | 0 |  |  |  |  |  |  |  |
| `no-merger-hubs` | 8 | -0.598 p-rbf (.000) | +0.000 p-misses (.000) | +0.00 | .75 | .30 to 1.00 | .99 to 1.00 | .86 to 1.37 |
| `no-merger-shortlist` | 29 | -0.049 cloud-k5000 (.000) | +0.011 s-capacity (.001) | -0.02 | .97 | .60 to 1.53 | .72 to 1.00 | .71 to 1.20 |
| `no-more-for-few-leaves` | 23 | -0.021 s-capacity (.001) | +0.000 p-wide-decoys (.000) | +0.00 | .99 | .60 to 1.85 | .98 to 1.06 | .92 to 1.12 |
| `no-nearest-finalist` | 0 |  |  |  |  |  |  |  |
| `no-own-share` | 44 | -0.031 norms-rbf (.002) | +0.015 p-decoys (.002) | -0.00 | .99 | .67 to 1.41 | .88 to 1.34 | .92 to 1.76 |
| `no-radius-before-thinning` | 1 | -0.643 p-rbf (.000) | -0.643 p-rbf (.000) | +0.00 | 1.99 | 1.99 to 1.99 | 1.03 to 1.03 | .99 to 0.99 |
| `no-regions-by-leaves` | 4 | -0.000 spreads-k15000 (.000) | +0.017 p-decoys (.002) | +0.00 | 1.28 | 1.00 to 2.09 | 1.14 to 3.18 | 1.00 to 2.82 |
| `no-rivals` | 17 | -0.029 s-blobs (.002) | -0.000 domains-target (.000) | +0.00 | 1.00 | .84 to 1.24 | 1.00 to 1.00 | .95 to 1.24 |
| `no-root-check` | 10 | -0.000 sheets-k20000 (.000) | +0.004 tail384-k25000 (.000) | -0.00 | .98 | .96 to 1.05 | 1.00 to 1.00 | .88 to 1.12 |
| `no-root-hubs` | 3 | -0.603 p-rbf-whole (.000) | -0.008 s-coverage (.002) | +0.00 | .74 | .41 to 1.20 | 1.00 to 1.00 | 1.00 to 1.10 |
| `no-root-of-regions-visits` | 14 | -0.015 norms-rbf (.002) | +0.017 corpus1m-capacity (.000) | -0.01 | 1.02 | .83 to 1.46 | 1.00 to 1.90 | 1.00 to 1.54 |
| `no-sample-by-loss` | 33 | -0.004 manytopics-k20000 (.000) | +0.000 sheets-k20000 (.000) | -0.01 | .97 | .70 to 1.25 | .97 to 1.02 | .91 to 1.10 |
| `no-second-graph` | 19 | -0.637 p-rbf-whole (.000) | -0.001 domains-target (.000) | +0.00 | .90 | .73 to 1.27 | 1.00 to 1.00 | .95 to 1.24 |
| `no-settling-by-k` | 9 | -0.086 corpus1m-k50000 (.000) | +0.000 s-sheets (.001) | +0.00 | .90 | .77 to 1.28 | 1.00 to 1.00 | .95 to 1.25 |
| `no-sharp-edges` | 9 | -0.965 p-misses (.000) | +0.000 p-target (.000) | +0.00 | 1.00 | .68 to 1.48 | 1.00 to 1.00 | .99 to 1.03 |
| `no-spoke-cells` | 9 | -0.079 p-hub3 (.009) | +0.000 p-target (.000) | +0.00 | .68 | .43 to 0.93 | 1.00 to 1.00 | .87 to 1.02 |
| `no-spoke-margins` | 10 | -0.075 p-hub3 (.009) | +0.000 p-big-stars (.000) | +0.00 | .83 | .60 to 1.75 | .41 to 2.98 | .56 to 1.07 |
| `no-step-by-sample` | 40 | -0.021 manytopics-k300 (.002) | +0.003 tail768-k10000 (.001) | -0.06 | 1.00 | .60 to 1.45 | .72 to 1.08 | .73 to 1.14 |
| `no-stretched-centres` | 45 | -0.011 tail384-k25000 (.000) | +0.008 s-coverage (.002) | -0.03 | .97 | .72 to 1.43 | .91 to 1.07 | .84 to 1.11 |
| `no-target-hubs` | 1 | -0.136 p-target (.000) | -0.136 p-target (.000) | +0.00 | .24 | .24 to 0.24 | .99 to 0.99 | 1.00 to 1.00 |
| `no-target-stand-ins` | 0 |  |  |  |  |  |  |  |
| `no-training-bound` | 0 |  |  |  |  |  |  |  |
| `no-twins` | 7 | -0.007 tail6m-k50000 (.000) | +0.000 p-big-stars (.000) | -0.01 | .95 | .74 to 0.97 | 1.00 to 1.00 | .93 to 1.01 |
| `no-unrounded-rows` | 9 | -0.995 p-misses (.000) | +0.000 p-big-stars (.000) | +0.00 | .92 | .68 to 1.37 | .31 to 1.00 | .30 to 1.00 |
| `no-worth-above-ceilings` | 22 | -0.002 tail384-k25000 (.000) | +0.000 sheets-k20000 (.000) | -0.01 | .98 | .75 to 1.16 | 1.00 to 1.00 | .91 to 1.14 |
| `one-heavy-share` | 0 |  |  |  |  |  |  |  |
| `one-stand-in-step` | 49 | -0.008 fewtopics-hash (.001) | +0.019 s-blobs (.002) | -0.02 | .97 | .70 to 1.42 | .95 to 1.10 | .84 to 1.12 |
| `quarter-leaf-pairs` | 34 | -0.043 corpus3m-k2500 (.001) | +0.009 p-decoys (.002) | -0.01 | .97 | .62 to 2.12 | .95 to 1.55 | .88 to 1.55 |
| `same` | 53 | +0.000 p-clumps (.000) | +0.000 p-clumps (.000) | +0.00 | 1.02 | .88 to 1.25 | 1.00 to 1.00 | .91 to 1.06 |
| `same+same` | 53 | +0.000 p-clumps (.000) | +0.000 p-clumps (.000) | +0.00 | .98 | .75 to 1.12 | 1.00 to 1.00 | .94 to 1.10 |
| `seed=1` | 53 | +0.000 p-clumps (.000) | +0.000 p-clumps (.000) | -0.03 | 1.02 | .65 to 1.59 | .11 to 1.09 | .83 to 1.18 |
| `seed=2` | 53 | +0.000 p-clumps (.000) | +0.000 p-clumps (.000) | -0.01 | 1.01 | .78 to 1.42 | .75 to 1.10 | .89 to 1.16 |
| `seed=3` | 53 | +0.000 p-clumps (.000) | +0.000 p-clumps (.000) | -0.01 | 1.02 | .75 to 1.64 | .91 to 1.24 | .86 to 1.10 |
| `short-merger-list` | 26 | -0.028 tail384-k25000 (.000) | +0.004 sheets-k20000 (.000) | -0.00 | .98 | .67 to 1.19 | .99 to 1.00 | .90 to 1.14 |
| `tree.candidates_per_pick=1,250` | 9 | -0.019 tail384-k25000 (.000) | +0.017 s-capacity (.001) | +0.00 | .92 | .71 to 1.16 | .62 to 1.06 | .91 to 1.07 |
| `tree.candidates_per_pick=16,16` | 22 | -0.106 quarter-p1000 (.000) | +0.017 s-capacity (.001) | -0.03 | .94 | .68 to 1.49 | .59 to 2.59 | .62 to 1.53 |
| `tree.candidates_per_pick=32,none` | 1 | -0.008 cloud-k5000 (.000) | -0.008 cloud-k5000 (.000) | +0.00 | 1.04 | 1.04 to 1.04 | 1.01 to 1.01 | .76 to 0.76 |
| `tree.candidates_per_pick=32,125` | 1 | -0.008 cloud-k5000 (.000) | -0.008 cloud-k5000 (.000) | +0.00 | .92 | .92 to 0.92 | .79 to 0.79 | .61 to 0.61 |
| `tree.candidates_per_pick=32,32` | 11 | -0.041 manytopics-k20000 (.000) | -0.000 fewtopics-k10000 (.000) | -0.01 | .89 | .70 to 1.17 | .64 to 1.16 | .49 to 1.45 |
| `tree.ceiling_depth=2,2` | 23 | -0.050 sheets-k20000 (.000) | +0.010 s-capacity (.001) | -0.01 | .96 | .64 to 1.23 | .90 to 1.00 | .49 to 1.04 |
| `tree.ceiling_depth=3,3` | 18 | -0.010 sheets-k20000 (.000) | +0.006 tail6m-k50000 (.000) | -0.00 | .98 | .82 to 1.08 | .94 to 1.01 | .72 to 1.25 |
| `tree.ceiling_depth=3.5,3.5` | 3 | +0.002 quarter-p100 (.000) | +0.008 quarter-p1000 (.000) | -0.00 | .93 | .90 to 0.98 | 1.00 to 1.01 | 1.19 to 1.41 |
| `tree.ceilings._LEAST_ROWS=0` | 10 | -0.001 corpus1m-capacity (.000) | +0.001 spreads-k15000 (.000) | -0.01 | 1.01 | .88 to 1.12 | 1.00 to 1.00 | .91 to 1.14 |
| `tree.ceilings._PAIRS=500` | 7 | -0.013 tail6m-k50000 (.000) | -0.000 quarter-p100 (.000) | +0.00 | 1.04 | .97 to 1.11 | 1.00 to 1.00 | .91 to 1.26 |
| `tree.cells=1,8192` | 0 |  |  |  |  |  |  |  |
| `tree.cells=128,none` | 0 |  |  |  |  |  |  |  |
| `tree.coarse_error=0` | 19 | -0.006 norms-rbf (.002) | +0.010 blobs-given (.001) | -0.01 | 1.03 | .74 to 1.31 | 1.30 to 2.26 | .92 to 1.60 |
| `tree.coarse_error=0.07` | 12 | -0.012 norms-rbf (.002) | -0.000 p-rbf (.000) | -0.00 | 1.03 | .81 to 1.19 | .63 to 0.99 | .82 to 1.12 |
| `tree.edge_pairs=10000` | 12 | -0.003 corpus1m-capacity (.000) | +0.000 p-rbf (.000) | -0.02 | .96 | .90 to 1.08 | 1.00 to 1.00 | .84 to 1.15 |
| `tree.edge_pairs=3000` | 23 | -0.019 manytopics-k20000 (.000) | +0.000 p-rbf (.000) | -0.01 | .93 | .78 to 1.20 | .81 to 1.00 | .81 to 1.16 |
| `tree.edge_pairs=6000` | 16 | -0.009 corpus1m-capacity (.000) | +0.000 p-rbf (.000) | -0.02 | .96 | .82 to 1.18 | 1.00 to 1.00 | .91 to 1.07 |
| `tree.evidence=0` | 7 | -0.449 p-rbf (.000) | +0.000 p-big-stars (.000) | +0.00 | .74 | .34 to 1.20 | .21 to 1.16 | .86 to 2.49 |
| `tree.evidence=12` | 3 | +0.000 p-misses (.000) | +0.006 sheets-coverage (.002) | +0.00 | 1.03 | .92 to 1.93 | 1.03 to 1.85 | .90 to 1.71 |
| `tree.finalists._FIRST_JUDGES=none` | 0 |  |  |  |  |  |  |  |
| `tree.flat._POOL_PER_PICK=0` | 1 | +0.000 p-next-to-nothing (.000) | +0.000 p-next-to-nothing (.000) | +0.00 | 1.11 | 1.11 to 1.11 | .97 to 0.97 | 1.00 to 1.00 |
| `tree.flat._SHARED_ROWS_PER_PICK=0` | 0 |  |  |  |  |  |  |  |
| `tree.flat_rows=0` | 21 | -0.008 manytopics-k300 (.002) | +0.000 p-big-stars (.000) | +0.00 | 1.01 | .81 to 2.69 | 1.00 to 4.70 | .71 to 1.08 |
| `tree.flat_rows=1000000` | 15 | -0.027 tail384-k4000 (.000) | +0.008 blobs-given (.001) | +0.00 | 1.12 | .86 to 1.38 | .23 to 1.00 | .93 to 11.44 |
| `tree.frame._PAIRS=1024` | 36 | -0.010 tail384-k25000 (.000) | +0.005 blobs-given (.001) | -0.01 | 1.03 | .75 to 1.25 | .97 to 1.10 | .92 to 1.26 |
| `tree.frame._ROUNDS=1` | 36 | -0.022 blobs-given (.001) | +0.004 p-decoys (.002) | -0.02 | .99 | .75 to 1.28 | .97 to 1.12 | .91 to 1.14 |
| `tree.judge_rows=32768` | 46 | -0.001 fewtopics-k10000 (.000) | +0.008 blobs-given (.001) | -0.05 | 1.02 | .66 to 1.35 | .45 to 1.02 | .90 to 5.95 |
| `tree.leaf._STAND_IN_COPIES=0` | 24 | -0.043 copies-k10000 (.000) | +0.001 spreads-rbf (.000) | +0.00 | 1.00 | .71 to 1.21 | .98 to 1.03 | .91 to 1.12 |
| `tree.leaf._STAND_IN_COPIES=none` | 6 | -0.001 fewtopics-hash (.001) | +0.000 fewtopics-k10000 (.000) | +0.00 | 1.03 | .85 to 1.27 | .98 to 1.00 | .95 to 1.05 |
| `tree.leaf_pairs=500,1000000` | 9 | -0.001 p-wide-decoys (.000) | +0.004 tail6m-k50000 (.000) | +0.00 | 1.06 | .95 to 1.80 | 1.00 to 1.01 | .80 to 1.10 |
| `tree.least_candidates=0` | 14 | -0.009 s-hash (.001) | +0.007 blobs-given (.001) | +0.00 | 1.26 | .74 to 2.36 | .38 to 1.04 | .87 to 5.84 |
| `tree.least_pool=0` | 24 | -0.010 sheets-coverage (.002) | +0.000 p-big-stars (.000) | -0.01 | 1.01 | .85 to 1.17 | .95 to 1.00 | .81 to 1.12 |
| `tree.meeting=0.94` | 13 | -0.010 fewtopics-k10000 (.000) | -0.001 tail6m-k50000 (.000) | -0.00 | .93 | .73 to 1.04 | .77 to 1.00 | .98 to 1.15 |
| `tree.meeting=1.0` | 12 | -0.002 domains-weights (.001) | +0.008 tail768-k10000 (.001) | +0.00 | 1.12 | .98 to 1.56 | 1.00 to 2.64 | .97 to 1.25 |
| `tree.merge._HOME_ROWS_PER_OFFER=2` | 21 | -0.002 tail6m-k50000 (.000) | +0.000 cloud-k5000 (.000) | -0.00 | .99 | .85 to 1.22 | 1.00 to 1.00 | .86 to 1.07 |
| `tree.merge._LEAST_ROWS_PER_PLACE=0` | 16 | -0.014 corpus1m-capacity (.000) | +0.000 tail6m-k50000 (.000) | -0.01 | .99 | .61 to 1.12 | 1.00 to 1.00 | .88 to 1.13 |
| `tree.merge._MOST_EDGES=67108864` | 0 |  |  |  |  |  |  |  |
| `tree.merger_pairs=2500` | 29 | -0.044 sheets-k20000 (.000) | +0.001 p-huddle (.000) | -0.01 | .94 | .72 to 1.27 | 1.00 to 1.00 | .91 to 1.22 |
| `tree.merger_pairs=5000` | 29 | -0.015 sheets-k20000 (.000) | +0.000 p-big-stars (.000) | -0.02 | .96 | .78 to 1.15 | 1.00 to 1.00 | .87 to 1.13 |
| `tree.merger_picks=none` | 1 | +0.000 cloud-k5000 (.000) | +0.000 cloud-k5000 (.000) | +0.00 | 1.15 | 1.15 to 1.15 | .99 to 0.99 | 1.00 to 1.00 |
| `tree.merger_picks=24000` | 6 | -0.002 cloud-k5000 (.000) | +0.001 corpus1m-capacity (.000) | +0.00 | .99 | .92 to 1.20 | 1.00 to 1.22 | .82 to 1.10 |
| `tree.most_swapped_edges=0` | 20 | -0.030 sheets-k20000 (.000) | -0.000 p-wide-decoys (.000) | -0.00 | .99 | .94 to 1.06 | 1.00 to 1.00 | .67 to 1.00 |
| `tree.most_swapped_edges=none` | 2 | +0.001 cloud-k5000 (.000) | +0.001 cloud-k5000 (.000) | +0.00 | 1.09 | 1.03 to 1.12 | 1.00 to 1.00 | 1.82 to 1.98 |
| `tree.offers_per_place=1` | 25 | -0.033 tail384-k25000 (.000) | +0.004 sheets-k20000 (.000) | -0.02 | .96 | .75 to 1.32 | 1.00 to 1.00 | .88 to 1.21 |
| `tree.picks_per_region=none` | 20 | -0.012 norms-rbf (.002) | +0.011 domains-filter (.001) | -0.01 | .97 | .83 to 1.18 | .52 to 0.95 | .62 to 1.30 |
| `tree.picks_per_stand_in=1` | 19, 1 unfinished | -0.001 tail384-k4000 (.000) | +0.002 domains-weights (.001) | +0.00 | 1.10 | .87 to 2.06 | .98 to 1.10 | .98 to 1.12 |
| `tree.picks_per_stand_in=none` | 38 | -0.253 sheets-k20000 (.000) | +0.008 quarter-p1000 (.000) | -0.01 | 1.08 | .61 to 1.88 | .72 to 3.18 | .94 to 4.14 |
| `tree.picks_per_stand_in=6` | 21 | -0.008 corpus3m-k2500 (.001) | +0.135 blobs-k10 (.066) | +0.00 | .96 | .78 to 1.13 | .96 to 1.13 | .89 to 1.13 |
| `tree.points_per_cell=2048` | 32 | -0.016 blobs-given (.001) | +0.004 sheets-k20000 (.000) | -0.01 | .98 | .73 to 1.20 | .84 to 1.11 | .83 to 1.11 |
| `tree.pool_per_pick=2.5` | 25 | -0.037 tail384-k25000 (.000) | +0.000 p-big-stars (.000) | -0.01 | .96 | .76 to 1.12 | .90 to 1.00 | .67 to 1.04 |
| `tree.problem._GIVEN_PAIRS=4096` | 0 |  |  |  |  |  |  |  |
| `tree.regions._TRIAL_PICKS=none` | 4 | -0.002 tail384-k25000 (.000) | +0.000 tail6m-k50000 (.000) | +0.00 | .98 | .88 to 1.10 | .86 to 0.99 | .91 to 1.11 |
| `tree.regions=1,256` | 13 | -0.010 p-hub5-hash (.003) | +0.009 blobs-given (.001) | +0.00 | .86 | .56 to 1.14 | .22 to 1.00 | .94 to 2.05 |
| `tree.regions=8,8192` | 2 | +0.000 fewtopics-hash (.001) | +0.000 fewtopics-hash (.001) | +0.00 | .84 | .83 to 0.86 | .94 to 1.00 | 1.00 to 1.04 |
| `tree.root._CHECK_PAIRS=10000` | 13 | -0.009 tail6m-k50000 (.000) | -0.000 copies-k10000 (.000) | -0.03 | 1.01 | .97 to 1.08 | 1.00 to 1.00 | .88 to 1.12 |
| `tree.root._SPARSE=none` | 0 |  |  |  |  |  |  |  |
| `tree.rows=0,16000000` | 3 | -0.203 blobs-k10 (.066) | +0.000 p-big-stars (.000) | +0.00 | .81 | .50 to 1.04 | .67 to 0.96 | .26 to 1.03 |
| `tree.rows=262144,none` | 0 |  |  |  |  |  |  |  |
| `tree.rows_per_cell=32` | 36 | -0.007 tail384-k25000 (.000) | +0.002 p-huddle (.000) | -0.02 | .99 | .80 to 1.26 | .97 to 1.10 | .91 to 1.21 |
| `tree.rows_per_pick=0,800` | 3 | -0.010 quarter-p100 (.000) | -0.005 tail6m-k50000 (.000) | -0.01 | .98 | .88 to 1.08 | .75 to 0.88 | .69 to 1.10 |
| `tree.rows_per_pick=150,150` | 11 | -0.019 sheets-coverage (.002) | +0.017 norms-rbf (.002) | +0.00 | .83 | .52 to 1.20 | .07 to 1.00 | .30 to 4.40 |
| `tree.rows_per_pick=75,400` | 6 | -0.019 sheets-coverage (.002) | -0.000 spreads-rbf (.000) | +0.00 | .83 | .65 to 1.11 | .50 to 1.01 | .67 to 2.15 |
| `tree.rows_per_pick=800,800` | 0 |  |  |  |  |  |  |  |
| `tree.sizes._HASH_BUCKETS=1` | 3 | +0.000 fewtopics-hash (.001) | +0.000 fewtopics-hash (.001) | +0.00 | .78 | .65 to 0.86 | .86 to 1.00 | 1.00 to 1.06 |
| `tree.sizes._REGION_ROWS=none` | 0 |  |  |  |  |  |  |  |
| `tree.small_rows=1000000` | 13 | -0.066 sheets-k20000 (.000) | -0.000 p-wide-decoys (.000) | -0.03 | .87 | .73 to 1.09 | .53 to 0.95 | .63 to 1.00 |
| `tree.target._FLOAT_WORK=0` | 3 | +0.000 p-few-weights (.000) | +0.000 p-few-weights (.000) | +0.00 | .93 | .89 to 1.13 | 1.00 to 1.00 | 1.00 to 1.00 |
| `tree.trial_rows=256` | 34 | -0.005 p-decoys (.002) | +0.003 domains-weights (.001) | -0.01 | .97 | .71 to 1.23 | .94 to 1.67 | .91 to 1.12 |
| `tree.visits=none` | 2 | +0.001 quarter-p100 (.000) | +0.002 quarter-p1000 (.000) | -0.00 | .96 | .93 to 0.99 | 1.05 to 1.05 | 1.00 to 1.07 |
| `tree.visits=3` | 18 | -0.050 corpus1m-capacity (.000) | +0.001 s-capacity (.001) | -0.01 | .83 | .67 to 1.07 | .46 to 1.00 | .78 to 1.11 |
| `tree.visits=5.5` | 9 | -0.017 quarter-p100 (.000) | +0.000 tail6m-k50000 (.000) | -0.00 | .96 | .78 to 1.49 | .68 to 1.00 | .93 to 1.07 |
| `tree.whole_numbers=268435456` | 2 | +0.027 blobs-given (.001) | +0.027 blobs-given (.001) | +0.00 | 1.27 | 1.17 to 1.31 | 1.13 to 3.54 | 1.52 to 6.93 |
| `tree.whole_rows=none` | 0 |  |  |  |  |  |  |  |
| `tree.whole_rows=250000` | 6 | -0.015 s-sheets (.001) | +0.000 p-few-weights (.000) | +0.00 | 1.15 | .86 to 1.55 | .91 to 2.45 | .21 to 1.30 |
| `two-stand-in-steps` | 49 | -0.007 s-capacity (.001) | +0.012 s-blobs (.002) | -0.01 | 1.00 | .66 to 1.99 | .95 to 1.09 | .90 to 1.17 |

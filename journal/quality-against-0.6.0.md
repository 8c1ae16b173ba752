# Quality against 0.6.0

## The problem

The speed work of 0.7.0 may cost no job over 0.02 of its gain over a random subset, and the median job nothing. Every planted case must keep half of greedy.
Only 39 of the panel's 50 jobs had run, mostly on older code, and four of them were under 0.98 of the better of 0.1.0 and 0.2.0.

## The panel

We ran all 50 on a9a5a6c2 and on 0.6.0, in process on one thread, with the same data and seeds. **The worst has 0.993 of 0.6.0's gain, and the median 1.000.** Every answer of a9a5a6c2 passed the independent check.
Four jobs ran again on d9f6ac8f, after the last tuning of the kernels, and had the same values to the last bit. The jobs of `--long` and `--cliffs` did not run, and only one list's head did.

**Wrong guess:** that the four low jobs were this release's loss. `blobs-given` and `sentences-given` were as low in 0.6.0. `modalities-k20000` lost 0.007, where its seeds differ by 0.001, so that small loss is real.
One seed of `blobs-k10` has a standard deviation of 0.08, so twelve give 1.05 ± 0.03. Nothing was changed.

The machine was busy, so CPU times vary by a quarter.

| job | seeds | of 0.6.0's gain | of the better of 0.1.0's and 0.2.0's | of greedy's | CPU s; 0.6.0's |
|---|---|---|---|---|---|
| `modalities-k20000` | 3 | 0.993 | 0.972 | 0.957 | 41; 56 |
| `cone-k100` | 3 | 0.993 | 0.987 | 0.997 | 3; 3 |
| `activations-k8000` | 1 | 0.994 | 0.982 | 0.992 | 23; 24 |
| `phrases768-k200` | 3 | 0.995 | 0.985 | 1.010 | 3; 2 |
| `phrases768-k5000` | 1 | 0.997 | 1.013 | 1.006 | 7; 11 |
| `sentences-given` | 3 | 0.998 | 0.977 | 0.975 | 25; 21 |
| `taxonomy256-k15000` | 1 | 1.000 | 0.997 | 1.005 | 34; 27 |
| `boilerplate-k10000` | 1 | 1.000 | 0.983 |  | 55; 56 |
| `clips-coverage` | 1 | 1.000 | 1.069 |  | 25; 22 |
| `clips-k25000` | 1 | 1.000 | 0.988 | 0.993 | 46; 41 |
| `cloud-k5000` | 1 | 1.000 | 1.004 | 0.971 | 45; 45 |
| `copies-k10000` | 1 | 1.000 | 0.995 | 0.992 | 50; 41 |
| `corpus1m-capacity` | 1 | 1.000 | 1.039 | 0.941 | 38; 46 |
| `corpus1m-k50000` | 1 | 1.000 | 1.031 | 0.990 | 65; 75 |
| `corpus3m-k2500` | 1 | 1.000 | 0.980 |  | 39; 36 |
| `documents-hash` | 1 | 1.000 | 0.996 |  | 21; 27 |
| `domains-filter` | 1 | 1.000 | 0.991 | 0.993 | 29; 33 |
| `domains-target` | 1 | 1.000 | 1.000 | 1.001 | 2; 2 |
| `fewtopics-hash` | 1 | 1.000 | 1.008 | 1.045 | 18; 14 |
| `fewtopics-k10000` | 1 | 1.000 | 0.991 | 0.997 | 40; 38 |
| `folded-filter` | 1 | 1.000 | 0.999 |  | 30; 32 |
| `heavycloud-weights` | 1 | 1.000 | 0.992 |  | 39; 38 |
| `manytopics-k20000` | 1 | 1.000 | 1.011 | 0.975 | 72; 61 |
| `quarter-p100` | 1 | 1.000 | 1.008 | 0.968 | 94; 79 |
| `quarter-p1000` | 1 | 1.000 | 1.011 | 0.964 | 116; 130 |
| `sheets-coverage` | 1 | 1.000 | 1.038 | 0.958 | 17; 14 |
| `sheets-k20000` | 1 | 1.000 | 1.019 |  | 41; 53 |
| `spreads-rbf` | 1 | 1.000 | 0.992 |  | 30; 20 |
| `subspaces-given` | 1 | 1.000 | 0.992 |  | 71; 61 |
| `documents-k40000` | 1 | 1.000 | 1.022 | 0.940 | 93; 114 |
| `taxonomy5m-k50000` | 1 | 1.000 | 0.992 |  | 124; 131 |
| `tail6m-k50000` | 1 | 1.000 | 0.992 |  | 127; 137 |
| `spreads-k15000` | 1 | 1.000 | 1.002 | 1.004 | 30; 35 |
| `subspaces-k30000` | 1 | 1.000 | 0.993 |  | 77; 70 |
| `tokens-k10000` | 1 | 1.000 | 1.011 |  | 43; 38 |
| `blobs-given` | 3 | 1.000 | 0.975 | 0.975 | 23; 23 |
| `modalities-target` | 1 | 1.000 | 1.000 | 1.017 | 6; 7 |
| `tail384-k25000` | 1 | 1.001 | 1.000 | 1.005 | 42; 54 |
| `sentences-k20000` | 1 | 1.001 | 0.994 | 0.972 | 21; 25 |
| `tail768-k10000` | 1 | 1.001 | 0.993 | 0.998 | 29; 29 |
| `tokens768-k12000` | 1 | 1.001 | 1.005 |  | 21; 34 |
| `sentences-coverage` | 1 | 1.001 | 1.011 | 0.997 | 40; 42 |
| `manytopics-k300` | 3 | 1.001 | 0.987 | 1.018 | 4; 5 |
| `tail384-k4000` | 1 | 1.004 | 1.006 | 1.005 | 27; 33 |
| `taxonomy256-k30` | 3 | 1.009 | 1.000 |  | 3; 5 |
| `sentences-k100` | 3 | 1.011 | 0.997 | 1.026 | 3; 5 |
| `activations-rbf` | 1 | 1.013 | 0.993 | 0.984 | 14; 21 |
| `norms-rbf` | 1 | 1.013 | 1.009 | 0.987 | 16; 31 |
| `domains-weights` | 1 | 1.023 | 1.006 |  | 23; 24 |
| `blobs-k10` | 12 | 1.054 | 0.973 |  | 4; 6 |

## Other cases

The five planted cases of [the earlier check](quality-against-0.4.0.md#other-cases) all reach 1.000 of their hubs' value. That includes the stars in two narrow cones, which had not finished on this release before. The five took 1,000 CPU s together, and up to 11 GB on five threads.
The two long tails have 0.99 and 1.00 of 0.1.0's gain, as in 0.6.0, and one thread gave the same subset as seven.

**[Faint hubs within domains](judging-the-new-routes.md#open-faint-hubs-within-domains) remain a real loss:** 0.80 of 0.6.0's gain (10,229 for 12,735), and 0.70 of the hubs'. That is above half of greedy, and the instance is in neither set of cases, but it would break the limit of 0.02.

`python -m bench.worst --seeds 0 20` gave 1.000 or more on its first five instances. We stopped the sixth, with stars of three among 4M x 128, after some 20 CPU minutes and at 21 GB on five threads, so it has no result.
Thirty smaller instances (`--seeds 0 30 rows=120000 merge_capacity=40000`) had a median of 1.000 and a worst of 0.985.

## A job that became dearer

`coverage` at 0.8 on 800,000 x 384 wide blobs, where a pick covers only itself, takes 94 CPU s for 0.6.0's 35, with the same value. The mergers take 74 for 17.

**Wrong guess:** that the search for hubs had changed. A leaf of 216,210 rows has room for 343,174 visits. It needed 328,244 in 0.6.0, and needs 391,950 now that rows are routed on 128 axes.
A leaf that lacks room sends its rows unrouted, and each of the 16 mergers then reads them all. So a fifth more visits carried this job over a cliff that was already there.
More room would only move the cliff past this one job. The cure is for a leaf to route as many rows as fit, and to send only the rest unrouted. That is not built.

## Figures of 0.3.0 that left the manual

They were not measured again.

### Cliffs

`--cliffs` gives CPU time on one thread, as a multiple of the plain `cosine` job's with k = 1,000, on five data sets of 400,000 to 2M rows.

| request | aim | measured |
|---|---|---|
| k = 10, k = 100 | 1 | 0.25 to 0.7 |
| 5,000 to 50,000 given rows, less the time to score them once | 2 | 0.8 to 1.7 |
| 3,000 earlier picks given (`batch=4`), likewise | 2 | 0.6 to 1.2 |
| `coverage`, at thresholds from 0.5 to 0.9 | 3 | 0.7 to 3.1 |

Where a pick covers little but itself, the cost grows faster than the rows. At a threshold of 0.8 it is 1.7 on 400,000 rows of wide blobs, and 4.6 on 800,000.

### Planted instances

Share of the optimum on the smallest stars, with k = 300: 1.2M rows in 1,000 partitions, and three rounds.

| | by region | by hash |
|---|---|---|
| `hub-3` | 0.93 | 0.98 |

`python -m bench.worst --seeds 0 50 --climb 20` draws instances that mix stars, decoys, near copies, weights, given
points, filters, targets and groups, in 16 to 768 dimensions and with every objective. It prints each one's share of the value
of the best planted picks, and a command that runs the worst again. `python -m bench.worst_again SEED` runs the known hard instances, and
drawn ones, in ten minutes. With the seed 7719 that was 315 instances, with a median of 1.000 and a worst of 0.559. No instance is known whose value falls under 0.55 of greedy's, and stars of 3 in 3M rows, read
in pieces, reach 0.91.

`python -m bench.skew` plants topics that all sources share, beside private ones that look better within each source. With 31 to 1,000
sources, medoid reaches the optimum whether the rows are placed by hash or by source, and sorted and shuffled input give the same subset.

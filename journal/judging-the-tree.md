# Judging the tree

The first tree met its aims on the suite of the day, and still fell to 0.125 of greedy on an instance that someone else
wrote. Only twelve of the suite's jobs took three rounds, none on real data, and every planted family was one that the
algorithm had been tuned on. So the second tree was measured apart from its writing, with two new tools.

## Real data with millions of rows

| option | cost | |
|---|---|---|
| 2M sentence embeddings | about 4,500 CPU s, and more text than Debian's dictionaries hold | not built |
| 2M token states of all-MiniLM-L6-v2 | 290 CPU s | `tokens384`, for tuning |
| 2M token states of DistilBERT, four layers, in NumPy | 1,500 CPU s | `tokens768`, held out: another model and other text |

Token states cluster by word, more than sentence embeddings do. The sentence sets, which are smaller, stay in the suite.

## What the yardsticks cost

Screened greedy spends its time on the bulk of the candidates, not on near ties: each of the 2M is looked at again on a
small sample at almost every one of the first picks. On 200,000 rows of `tokens384` and k = 60:

| log odds of a bound | least progress | CPU s | picks |
|---|---|---|---|
| 4.5 (kept) | 0.5 (kept) | 71 | |
| 4.5 | 2 | 96 | the same value |
| 2 | 0.5 | 44 | the same value |
| 1 | 2 | 40 | the same value |

We guessed that asking for more progress would save looks. It cost more. Looser bounds saved less than half, which did not
pay for a second, weaker yardstick. Products in 16-bit integers (`experiments/fast_yardstick.py` at 8bbf326) were three times as fast,
and gave the same value in six of six trials. They chose the picks behind most stored values of the 2M-row sets. The
values themselves are float64 sums by `bench.check`.

Even so, `tokens768` at k = 300 took about an hour of CPU time. That is why the real sets stop at k = 500. Tight clusters are
worst, since thousands of members tie: `coverage` with weights on `rare2m` was given up after half an hour.

Scoring 20 random subsets on every row took 370 s at 384 dimensions. Now each is scored on its own twentieth of the rows.

## Planted instances from a seed

`bench/generators/traps.py` draws a recipe of some twenty fields, and `bench.worst` prints each as a command line.

Greedy itself is out of reach at these sizes, so a share is taken of a floor. The k hubs are the obvious floor, but weights,
blobs and decoys often make other picks better, and a loose floor passes anything. So the floor is the k picks that are worth
most, each taken alone. Against exact greedy on 150 recipes of 5,000 rows:

| objective | least | median | most |
|---|---|---|---|
| `coverage` | 0.94 | 1.00 | 1.00 |
| `rbf` | 0.76 | 1.00 | 1.00 |
| `cosine` | 0.82 | 0.97 | 1.03 |

Under `cosine` any k picks serve uniform noise alike, which hides the stars, so drawn recipes give the noise little or no weight.

## What broke the second tree

At commit 3e9d062. Every kind of failure came from reading the rules. Drawn recipes found the first again once it had a field,
and nothing else under 0.78.

| share | `python -m bench.worst ...` | why |
|---|---|---|
| 0.005 | `rows=1200000 star=200 misses=500 margin=0.0005` | Larger stars lie just under the threshold. Rounded to int8, a part of their spokes counts. |
| 0.085 | `rows=200000 star=200 misses=200 margin=0.002` | The same in one task. With `margin=0.01`, or 0.003 of cosine, it was 1.000. |
| 0.51 | `dim=32 k=24000 partitions=100 cosine=0.8 star=4 huddle=0.95` | All stars lie in two regions, whose offers were limited by their rows and not by their gains. |
| 0.47 | `rows=1200000 objective=cosine cosine=0.5 star=200 huddle=0.999997 taken=1 noise_weight=0` | A given point leaves each row 3e-6 to gain, and the trial of int8 looked at neither weights nor given points. |

Attacks that we expected to work, and that did not:

| idea | share |
|---|---|
| A leaf learns what its set earns from 256 rows, so one lucky row overstates it fourfold. One partition, 14 seeds. | 0.90 to 0.99 |
| The trial of how many cells a spoke must visit is fooled by 300 tight blobs, given or weightless. | 0.97 to 1.00 |
| One blob lifts the bar for a hub just over the stars. | 0.99 |
| Under `rbf`, spokes that score 0.005 lie outside the radius that is searched. | 1.00 |

Commit efee578 brought the last three failures to 0.996 or more. The first stayed at 0.015, and at 0.055 with `margin=0.001`, but
only where the job has mergers. Commit f745d7c brought both to 1.000 (core-sets.md). After it the author reran these and five drawn
recipes.

## A third search

At commit 2782ab9, again apart from the author. Sixteen drawn recipes of 1.2M rows and up to 768 dimensions all reached 0.999.
The holes came from reading the rules, and then from drawing recipes with the fields that this reading had added.

| share | after | `python -m bench.worst ...` | why |
|---|---|---|---|
| 0.21 | 1.00 | `rows=200000 k=20 cosine=0.9 star=100 crowd=0.999` | Rounding grows with the distance from the centre. The trial of int8 went by the median row, and the stars lie far from a crowd. |
| 0.38 | 1.00 | `rows=30000 k=20 balance=1 objective=cosine cosine=0.5 star=200 huddle=0.999997 taken=1 noise_weight=0` | Small groups had a trial of their own, blind to weights and given points. |
| 0.43 | 1.00 | the same with `rows=100000 star=100 filter=represent`, and no `balance` | So had targets. All now share one. |
| 0.54 | 0.995 | `rows=1200000 k=13000 cosine=0.6 star=50 decoys=3500 decoy_size=100 decoy_width=0.5` | Every region that a wide cluster touches offers it, and the copies filled the root's pool. |
| 0.67 | 0.88 | `rows=1400000 dim=32 k=12500 partitions=16 cosine=0.88 star=10 margin=0.002 misses=3000 decoys=90000 decoy_size=8` | Near misses led a merger's list, but were under 15% of all of it. Its head is now checked too, so they can still take 15% of the picks. |
| 0.70 | 0.99 | `rows=1200000 k=13000 cosine=0.6 star=50 margin=0.001 decoys=13000 decoy_size=28` | Offers were found leniently, and their edges listed strictly in int8. The mergers' own set, a finalist, often hid this. |
| 0.50 | 1.00 | `seed=2 rows=240000 dim=128 k=5 cosine=0.6 star=2000 clump=333 hollow=10` | A clump of near copies has a cell of its own. Its rows never leave it, and no others come to a hub that lies there. A drawn recipe with k = 1 reached 0.17. |
| 0.61 | 1.00 | `rows=240000 dim=128 objective=rbf cosine=0.9 reach=0.3 star=10` | With a small gamma every pair is an edge, so greedy thinned its rows thirtyfold to fit them, whatever hubs needed. With mergers, 0.62 became 0.85. |

Choices in the cures:

- **Coarse rows.** Float32 whenever any row is too coarse would let one outlier slow a whole job. So such rows may hold a twentieth of
  what random picks earn. Where those earn nothing, one row decides.
- **Copies.** A pool of every offer above the bar would slow all searches for hubs. Instead each offer names two of its rows, drawn by a
  hash, and one that shares a row with a better offer comes on top of the pool. Regions see different parts of a cluster, so one row is too few.
- **Edges.** Listing them in float32 is exact, and by our arithmetic doubles a merger's time. They are now as lenient as the search that was checked.
- **Clumps.** Where they are a good part of what picks earn, and k is small beside the cells, every row visits every cell. On 1.5M rows of
  `bench.corpus` that took `coverage` at k = 10 from 23 to 35 CPU s, for the same value, and left k = 100 alone.
- **Faint edges.** A second shortlist from the near pairs alone reached 0.80 to 0.99, as the phases after it were thinned too. So greedy first
  runs on the near pairs, keeps the picks that beat an average one in hand, and goes on from there.

With all the cures, 217 drawn recipes of up to 240,000 rows had a median of 1.000 and a worst of 0.83. Sixteen with k = 13,000 reached 0.91
or more. At commit 822b1cf, `python -m bench.worst_again 11` ran 86 instances, of which the worst reached 0.855, and no finalist beat
an answer in 42 jobs.

**Wrong guess:** two shares of 0.02 and 0.04 under `filter=candidates` were the floor's fault. It counted picks that the filter forbids.

### A search for hubs at full size

One real leaf, with the real frame, stood for all (`experiments/full_size_plan.py`); k = 50,000. No merger of this size was run.

| data | objective | a leaf's set earns | largest merger, GiB: before | after |
|---|---|---|---|---|
| `bench.corpus`, 200M x 64 | `coverage` 0.7; 0.8; 0.9 | 0.27; 0.06; 0 | 2.9; 3.3; 4.7 | |
| the same | `rbf` 2; 10 | 0.27; 0.005 | 1.5; 8.7 | |
| uniform, 200M x 64 | `cosine` | 0.49, which is safe | 0.4 | |
| the same | `coverage` 0.5; 0.9 | 0.38; 0 | 6.0; 11.6 | |
| the same | `coverage` 0.7 | 0 | about 90, by arithmetic | 13.2 |
| uniform, 20M x 768 | `cosine` | 0.15 | 40 | 13.1 |
| the same | `coverage` 0.8 | 0 | 61 | 13.7 |

So every unsafe job of this size sends all its rows as candidates, and those over 16 GiB were refused, though version 1 answered them.
So was a root with two million unrounded rows of 768 numbers; it now gets edges.

| option | |
|---|---|
| a region for each cell | fits, but by arithmetic moves 11 TB, and each leaf holds 11 GB |
| thin the whole sample until the fullest merger fits | one crowded region of `bench.corpus` at 768 dimensions left a hub 5% of its rows |
| **thin only the rows that a full merger would get, and visit fewer regions if more rows then meet their hub** | 73% there |

Where a hub has only a few rows this gives up recall, and the trace says so. No cut that fits can find every star of three among 200M
uniform rows. The time stays large. Scaled from 8M rows, `coverage` 0.7 takes some 30,000 CPU s, and by its pairs `cosine` at 768
dimensions takes over 100,000. A leaf then holds up to twice the memory that its task declares, since the plan cannot know beforehand.

A note in the trace does not keep a promise, so we measured where half of greedy ends. 100,000 rows, k = 100, a task's memory cut down:

| share of a hub's rows that meet it | 0.49 | 0.32 | 0.22 | 0.13 | 0.06 |
|---|---|---|---|---|---|
| stars of 3 | 0.81 | 0.60 | 0.47 | 0.42 | 0.34 |
| stars of 5 | 0.90 | 0.67 | 0.51 | 0.30 | 0.26 |
| stars of 20, decoys of 6 | 0.90 | 0.66 | 0.53 | 0.45 | 0.40 |
| stars of 40 | 1.00 | 1.00 | 0.98 | 0.92 | 0.72 |

By hash, stars of 5 gave 0.74 at 0.35 and 0.59 at 0.26. **Below a third the job is now refused.** Every job in the table above is over that.

## The two trees, on held-out data

| | jobs | median | under 0.90 | worst |
|---|---|---|---|---|
| 05bc88b, all in three rounds | 22 | 0.990 | 1 | 0.895 |
| 3e9d062, on the jobs that had a yardstick by then | 17 | 0.991 | 0 | 0.944 |
| efee578 | 22 | 0.996 | 2 | 0.889 |
| efee578, those in three rounds | 16 | 0.988 | 2 | 0.889 |
| 969b7c9, after tuning on another seed of the sheets | 22 | 0.996 | 0 | 0.917 |
| f321d83, after making the tree cheaper | 22 | 0.994 | 0 | 0.913 |

So on these jobs the first tree was already better than its six held-out jobs had shown. Tuning between 3e9d062 and efee578
gained up to 0.08 under `cosine`, and lost 0.03 to 0.06 on `sheets2m` under `rbf` and `coverage`. No tuning set has sheets.
The held-out figures were seen between the commits, so the set is no longer strictly unseen.

The heads of `bench.ranking` went from 0.23, 0.63, 0.87 and 1.00 at 05bc88b to the figures in docs/quality.md. That run also found
a crash at 3e9d062: the root wrote into a read-only buffer. At the same commit, no set that the root dropped beat the answer when scored
exactly, in 42 jobs on both routes (`experiments/finalists.py`).

At efee578 the heads were 1.00, 0.98, 0.89 and 1.01, so the first two have since lost 0.06 and 0.04. At 43c146e, with k = 200 and three rounds,
`hub-3` reached 0.98 of the optimum by region and 0.89 by hash, and `hub-5` 1.00 and 0.97. At f321d83 those 800,000 rows take two rounds, and give 0.91
and 0.87. With k = 300, in three rounds by region, they give 0.86 and 0.94. We have not looked for the cause.

`bench.worst` judges by a floor, the value of the best planted picks. On instances small enough for exact greedy, that was 0.76 to 1.03 of greedy's
value, with a median of 0.97 to 1.00 for each objective.

## The collapse that the suite could not see

Release 0.2.0 passed the suite above with a held-out median of 1.006, and on long tails it has a quarter of 0.1.0's gain. The suite
(`bench.quality`, with `bench.peers` and `bench.ranking`; all are at 8bbf326) was blind in four ways.

1. **The yardstick chose the jobs.** A job counted only if greedy's value was stored, and greedy was slow. So above a million rows k stopped
   at 2,500, and the jobs with a larger k were small enough for two rounds. The main job's route was judged on `bench.corpus` alone.
2. **No job had whole topics worth about one pick each.** The loss is in topics that are small and far from the rest, when k is large enough to
   reach them. The topics of `bench.corpus` overlap, so one that gets no pick is still served. `rare` has the right shape, but ran at k up to 1,500.
3. **No release was compared with the one before.** That needs no greedy, and would have shown the loss at any size.
4. **Cost was not recorded,** so a job that became 26 times dearer looked the same.

Its 239 jobs were mostly three objectives and several k on thinned copies of the same sets. Their number gave a confidence that their variety did not earn.

### The panel

`bench.panel` has 50 jobs, written without reading the tree. Some of the tuning half:

| job | 0.2.0's gain, of 0.1.0's | gap closed: 0.1.0; 0.2.0 | small topics missed: 0.1.0; 0.2.0; greedy |
|---|---|---|---|
| `fewtopics-k10000` | 0.26 | 1.006; 0.26 | 0; 666; 0 |
| `spreads-k15000` | 0.32 | 1.002; 0.32 | 8,085; 8,891; 8,239 |
| `tail384-k25000` | 0.38 | 1.005; 0.39 | 1,535; 6,974; 1,759 |
| `tail768-k10000` | 0.52 | 1.005; 0.53 | 0; 1,291; 0 |
| `tail6m-k50000` | 0.73 | | 788; 6,029 |
| `sentences-k20000` | 0.95 | 0.977; 0.926 | |
| `quarter-p100`, which is `bench.corpus` | 1.04 | 0.927; 0.960 | |
| `tail384-k4000` | at least 1 | | 16,497; 16,525 |

The last two rows are the old suite's view: on its data, or at its k, 0.2.0 is the better release. The count of missed topics is what a user sees,
but it is no judge alone: on `spreads` it hardly moves while two thirds of the gain go.

### Greedy at a large k

| option | cost | |
|---|---|---|
| lazy greedy on dense products | about ten passes over all pairs | small sets only |
| screened greedy | grows with k: an hour for 2M x 768 at k = 300 | kept up to k = 300 |
| list each candidate's points in one pass, by BLAS | 3.6 ns a pair at 64 dimensions, 16 at 384 | too slow for 40 jobs |
| **the same, with most pairs ruled out in int8** | 0.85 and 3.8 ns, on the same busy box | `bench/oracles/staged.py` |

Lists are short only once there are some picks, so the first tenth of the picks is made on a third of the rows. On `corpus1m-k50000` this closed
0.999 of the gap to a greedy whose first 5,000 picks are screened on all rows and whose others are exact. The four jobs on `corpus1m` and `quarter` keep
that greedy's values.

**Wrong guess:** we planned on under two passes a job, and on busy cores. Tight or large clusters make lists that do not fit and are made again, and lazy
greedy's own loop holds the interpreter's lock. Jobs took 7 to over 25 minutes on 3 to 8 cores, so a third have no greedy value, and are judged by the releases alone.

**A fault in the judge:** a large job's random subset is scored on a sample, and both were first drawn with seed 0. When both are over a fiftieth of
the rows, NumPy draws them by the same shuffle, so the sample held the subset. On `tail384-k25000` chance then beat both releases, and the ratio of
two negative gains made 0.2.0 look twice as good. A test now holds the estimate to the exact value, and another every stored value above random's.

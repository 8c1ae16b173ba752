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
pay for a second, weaker yardstick. Products in 16-bit integers (`experiments/fast_yardstick.py`) were three times as fast,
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
recipes; there was no new search by anyone else.

## The two trees, on held-out data

| | jobs | median | under 0.90 | worst |
|---|---|---|---|---|
| 05bc88b, all in three rounds | 22 | 0.990 | 1 | 0.895 |
| 3e9d062, on the jobs that had a yardstick by then | 17 | 0.991 | 0 | 0.944 |
| efee578 | 22 | 0.996 | 2 | 0.889 |
| efee578, those in three rounds | 16 | 0.988 | 2 | 0.889 |
| 969b7c9, after tuning on another seed of the sheets | 22 | 0.996 | 0 | 0.917 |

So on these jobs the first tree was already better than its six held-out jobs had shown. Tuning between 3e9d062 and efee578
gained up to 0.08 under `cosine`, and lost 0.03 to 0.06 on `sheets2m` under `rbf` and `coverage`. No tuning set has sheets.
The held-out figures were seen between the commits, so the set is no longer strictly unseen.

The heads of `bench.ranking` went from 0.23, 0.63, 0.87 and 1.00 at 05bc88b to the figures in docs/quality.md. That run also found
a crash at 3e9d062: the root wrote into a read-only buffer. At the same commit, no set that the root dropped beat the answer when scored
exactly, in 42 jobs on both routes (`experiments/finalists.py`).

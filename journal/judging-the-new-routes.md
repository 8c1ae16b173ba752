# Judging the new routes

A tester who wrote none of them tried the route [by challengers](challengers.md), [pools](pools.md) and the [tighter screens](tighter-screens.md) against 00aea274.
Each figure is one run in process. *Gain* is over a random subset.

## A late decline took more than three rounds

The leaves of `challenge` could still decline, for heavy rows outside the sampled partitions. The usual rounds then followed, and `rounds` did not count the first two.

| option | verdict |
|---|---|
| Report the true number | It breaks the promise openly |
| Decline every job with weights | Such jobs lose the route's speed |
| **Every partition reports the sizes of its weights first** (`weigh`) | Built. It depends on no other stage, so it is preparation. It costs a job with weights one more reading of its shares, which was not timed |

Sizes come in four steps to a doubling, and a step counts as unseen if its heaviest row is. Without weights the sample is a random share, and its held-out rows decide alone. So the leaves' second trial is gone.

## Faint hubs behind a good score

The route declined under a mean score of 0.2. But a common mean, or a small gamma, gives every pair more than that. Hubs that are too faint for k-means then passed.

```python
v = unit(normal(200_000, 768)) * sqrt(1 - hub**2) + hub * hubs[star]
v[:k] = hubs
v = 0.8 * v + 0.6 * unit(normal(1, 768))  # or, in its place, rbf with a small gamma
```

| k, hub's cosine | 00aea274 | challengers | share of the hubs' gain, or of their value |
|---|---|---|---|
| 100, 0.25 | 0.78 | 0.69 | gain |
| 100, 0.3 | 0.90 | 0.86 | gain |
| 100, 0.35 | not run | 0.985 | gain |
| 10, 0.15 | 1.00 | 0.93 | gain |
| 100, 0.25, gamma 0.3 | 0.992 | 0.970 | value |
| 100, 0.3, on 360,000 x 384 | 0.824 | 0.828 | gain |

Now picks must also leave the rows at most 0.83 of the squared distance between strangers. That declines the four that lost. The corpus has 0.81 at k = 10 and 0.71 at k = 100, and keeps the route.
The number comes from these few instances.

## Open: faint hubs within domains

Between domains strangers lie far apart, so such data passes both rules. Below, the route has **0.82 of 00aea274's gain** (10,401 for 12,735), and 0.71 of the hubs'. At a cosine of 0.25 it has 1.09 of the old gain.
Comparing each pick with other rows of its own domain, and not with strangers, might tell these apart. It was [fixed later](bugs/faint-hubs-within-domains.md), in another way.

```python
import numpy as np

import medoid
from bench.generators.stream import unit

rng, rows, k, hub = np.random.default_rng(1), 200_000, 100, 0.2
v, hubs = (unit(rng.standard_normal((n, 768), "f4")) for n in (rows, k))
star, _ = rng.integers(k, size=rows), rng.random(rows)
v = (1 - hub**2) ** 0.5 * v + hub * hubs[star]
v[:k], star[:k] = hubs, range(k)
v = 0.8 * v + 0.6 * unit(rng.standard_normal((4, 768), "f4"))[star % 4]
points = medoid.Points(v.astype("f2"), partitions=16)
print(points.select(k).value - points.score(range(5000, 5000 + k)).value)
```

## What held

- On 200,000 corpus rows with k = 100 the gain was 1.016 of the old with a filter by topic, 1.001 with many copies, 0.997 with 1,000 given points, and 1.027 under `rbf` (k = 300). With Pareto weights the route declined.
- Before that rule, the route reached 0.998 of the hubs or more on eight other planted instances at 768 dimensions, with rare hubs, given points, a pile or `rbf`. It declined four more, one of them with a few heavy rows.
- Challengers with and without weights, pools and a sketched root gave the same bits on three threads with the best kernel as on two with AVX2. No pick broke `exclude`, `candidates` or `avoid`. The last two never take the new routes.
- The older hard cases `few_weighted_rows`, its `rbf` twin, `little_left_after_given`, `target_with_popular_rows` and `same_subset` gave 1.0, and `long_tail_wide` 0.994 of 0.1.0's gain. None of them ends by challengers or pools.
- A job with weights went by challengers on three nodes, and gave the same IDs and value as in process.
- Seven families of `bench.planted` (k = 10 or 50) reached 0.999 of the optimum or more. Only `axes` goes by challengers, as the others use `coverage`.
- Not run: `long_tail`, `usual_threshold`, `two_domains`, the cases of input, pools beside 00aea274, and the new stage under faults.

## The changed tests

| file | verdict |
|---|---|
| `tests/faults/shrunk.py` | No limit, timing, request or seed changed. Five more numbers are lowered, so jobs with k up to 10 may now go by challengers, and meet the usual leaves less often |
| `tests/faults/wide.py` | It follows renamed and replaced thresholds of the scheduler. Whether the new values put as many stages in each lane was not checked |
| `test_tree_plan.py` | The same assertions, on the plan that follows a decline. They do not cover the sizes of the new route's own stages |
| `test_needs.py` | As strict. The first stage, which it names, is now `sample` |
| `test_coreset.py` | Stricter: one more case and one more assertion |
| `test_sketches.py` | As strict: it patches a renamed constant, and has a new test |

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### The quality of answers

- A `--min-gain` job is refused if its list is well short of k, has earned less than it leaves, and one machine cannot rule out the other rows within 2^47 pairs times dimensions. That is all pairs of 1.4M rows of 64 numbers, or 400,000 of 768. Most lists need far fewer pairs, and so some millions of rows fit, but never over 16M, or 5.5M of 768 numbers. Ask for a number of picks instead (why).
- By challengers, half of greedy is measured and not proved if the first answer earns less than half of what is left to gain. Very faint hubs within a few distant domains can be missed:
  on one such planted instance the picks had 0.71 of the hubs' gain over a random subset, where the usual leaves have 0.87.
- Refreshes in a row drift from the cold job's answer, and do not notice it. After 30 of them on real texts, with k = 13,000, the picks had 0.97 of its gain over a random subset. A refresh also finds fewer hubs than a cold job if they have under one row in each partition.
- With groups, `auto` cannot measure a group that has under 3 rows in its sample, so that group keeps the job's gamma or threshold. Under `coverage`, cosine then places the picks that would gain nothing. A threshold that is too high for such a group can still leave 1 or 2% of its scenes without a pick.
- `dedup` never drops a row that has no kept copy, but it may keep more rows than it need. It compares all pairs for up to 4.1M rows of 64 numbers, or 1.2M of 768. A larger job compares rows only within regions, and misses some pairs. At thresholds for near copies, such as 0.9 on text, that costs about 1%. At a threshold so low that merely related rows pass, it has kept 1.7 times as many rows as greedy on real text, and 4.4 times as many on random vectors.
- `downsample` reached 0.98 or more of greedy's value in the runs with as many regions as a very large collection has. A random subset scores nearly as much, so the share of the gap between the two says more: it closes 0.82 to 0.91 of that on text, 0.70 on a synthetic corpus, and under half on random vectors. Its quality has been measured up to 1.5M rows.

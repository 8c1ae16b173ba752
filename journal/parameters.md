# Parameters that need no guess

## What `auto` is

With the default gamma on vectors of length 5, every pick covers only itself, and the subset is as good as a random one. The value k said so, but only to a reader
who knew. The right scale depends on k: the more picks, the nearer each point's pick. So `auto` is the median distance to the nearest of k random points.
The usual median of all pairwise distances is this rule at k = 1, and at large k it makes every score nearly 1.

| where to measure it | why or why not |
|---|---|
| In each job, on its eligible rows | would follow the filter, but costs an exchange before the leaves can start |
| Send the frame's sample to whoever needs it | up to 32 MB with every frame |
| **Once, with the frame, for k = 1, 2, 4, ...** | chosen: 28 numbers. The coordinator fixes the number when it accepts the job, so records, stored results and assignments never see `auto` |

It adds 0.03 CPU s to a frame at 64 dimensions, and 0.26 s at 768. Only 8,192 rows are measured, and the trend is carried on from there. The share of 500,000 points
that k random picks really cover at `--threshold auto`, where the aim is a half:

| k | 10 | 1,000 | 50,000 | 200,000 |
|---|---|---|---|---|
| the benchmark corpus, 32 dimensions | 0.48 | 0.54 | 0.51 | 0.49 |
| 64 dimensions | 0.48 | 0.55 | 0.56 | 0.58 |
| normal, 8 dimensions | 0.49 | 0.55 | 0.51 | 0.46 |

Measuring 32,256 rows was no better (0.45 to 0.59) and took 0.36 s at 768 dimensions.

## `auto` moves into the job

That choice was wrong. Under a filter that kept one tight source, the first pick covered everything. Under quotas the nearest of k picks was in another
group, and after many given points nothing was left to gain. So a sweep now samples the job's own rows before round 1, as the search for given points does.
It costs an exchange of about 9,000 rows. The record keeps `auto`, and the result has the number.

A target showed a second fault: if most candidates are far from it, random ones are far worse than any real pick. A random pick is now the candidate nearest
to a random row of the target.

With 600 near copies of one row among 1,000, the median distance was that between the copies, and all 11 picks were copies.

| option | |
|---|---|
| leave out pairs below a fixed distance | no distance suits every scale (not built) |
| the mean in place of the median | still follows the share of copies, and one outlier moves it (not built) |
| draw the picks as k-means++ does | changes the number for all ordinary data (not built) |
| leave out points 32 times nearer than the furthest tenth; if they are most, measure again without them | built. With tight topics it ended at the spread of the last topic left, and `coverage` found 6 of 10 |
| **the same, but never below the spread of what was left out** | 9 or 10 of 10 topics in most cases and 7 at worst, with up to 88% copies blurred by up to 0.1 |

On the corpus, random picks
cover 0.51 to 0.55 of the points for k from 10 to 20,000, with and without quotas. On a circle they cover 0.7 to 0.8, since near neighbours there pass for copies.

## Any share of copies

With 98% copies the furthest tenth were copies too, and all picks were. At 99.98% a uniform sample holds two other rows. And a pile with a few rows
beside it has the same shape as ordinary data with a few outliers, so no rule that ignores scale can tell them apart.

| part | what was tried |
|---|---|
| Seeing the other rows | A share whose first rows look like piles sorts all its rows into bands, by their distance to the first 256, and samples each band. Ordinary data skips that pass. The farthest rows alone would be a sample of outliers (not built) |
| Telling a pile | Most points lie within a cosine of 0.9 of a random pick, and then comes a gap, of 4 times the squared distance, with 4 times as many points beyond it as in it. No smooth tail has one. Measuring from the closer half of the probes, in place of k random picks, found false gaps: ten equal topics at k = 200 got 38 useful picks |
| Outliers | Fewer than 4 points beyond the gap, or than one for 16 picks, count as outliers. Otherwise five bad rows among uncentred embeddings would leave every other pick idle |
| What is left | With two rows left after the piles, their distance gave a threshold of -0.29. If all that is left can be picked, the number now only tells rows apart |

Of ten picks that should go to 400 or 40 other rows beside 2,000 to 40,000 copies in 1, 5 or 40 piles, `coverage` now gives them 8 to 10 in 16 and 64 dimensions,
with noise up to 0.2 of the vectors' length. In 4 dimensions such piles run into each other, and are taken for the data.

Under `rbf` no gamma may do. As gamma falls the objective becomes the sum of squared distances, which is the best case for the other rows, and 40,000 copies blurred by 0.1
hold more of that than 40 rows do. The same is true of `cosine`. Those picks are right for their objective, so the result warns, and names `coverage`.

## About as many piles as picks

140 jobs had 10 to 1,000 piles, equal or of Zipf sizes, blurred by 0.1 to 0.3 in 16 or 64 dimensions, beside small topics, with a pick for each.
A job failed if `coverage` with `auto` gave a tenth of them none.

| change, each on top of the last | failed, of 4 x 140 | why |
|---|---|---|
| before | 82 | |
| shuffle what is left after the piles | 46 | The first rows were the probes and the extra rows the random picks. They had nothing in common, so the threshold fell to 0.2, and a few picks covered everything |
| also take a gap of twice the squared distance | 16 | 300 piles in 16 dimensions leave no gap of four. The threshold lay inside the piles, and half of the picks were second copies, with no warning |
| only tell rows apart if half of what is left can be picked | 14 on fresh seeds, where the old code failed 72 | Twenty rows are too few to measure. Three tests had passed by the luck of their order |

The 14 are piles in 16 dimensions whose rows have a cosine of 0.92, so that many lie outside the 0.9 of a pile. They are taken for topics. On 38 ordinary
sets at three k, the first two changes moved two numbers, both of `Duplicates`, by 3% at most.

Under `rbf`, ten loose piles can take two picks each while small topics get none, which is that objective's optimum and too few for the warning. **Tried and dropped:** warning from a
quarter of the picks, at 16 times nearer. It also warned on four of those ordinary jobs.

## Refusing a default

The spacing could predict a bad default before the job runs. But it cannot see a filter, or the few dense clusters that make a threshold of 0.9 useful on data where
the median point has no neighbour. So the exact scores decide, and a refused job has used its whole time. Weights are left out of the test: with them, one heavy cluster
looks like a pick that covers everything.

## The least gain, in three rounds

Exact gains exist only after the last round. Dropping a pick from the middle changes later gains, and dropping any changes what the others represent. Two ways were built.
On 2M points of the corpus in 32 dimensions, k = 10,000, with the median gain as the least, one run each on a busy machine:

| | rounds | picks | value | scoring, CPU s (4.0 without) |
|---|---|---|---|---|
| cosine: drop those picks, and score again | one more | 5,000 | 1,385,717 | 6.9 |
| cosine: score prefixes in the same pass, and return the longest sound one | the same | 3,438 | 1,361,619 | 18.6 |
| coverage: score again | one more | 5,031 | 860,613 | 6.9 |
| coverage: prefixes | the same | 1,544 | 538,653 | 18.8 |

Scoring again wins on everything but the round, and never taking a fourth is a rule of the design. The prefixes' loss comes from the ranking, not from the steps
between them: the first pick below the median was at rank 3,458 for cosine and 1,748 for coverage. At first every job of three rounds got them, which was nearly
every large one, and quotas were refused. Ways out:

| option | |
|---|---|
| a plain job gives up its mergers (built) | On the same points, 5,013 picks and 1,385,276 for cosine, in 47 CPU s against the plain job's 55. Before thinning it closes 0.96 to 0.97 of the plain job's gap. One task must hold all core-sets |
| the root of a target or of a group gets all of its rows (built) | It knows the exact gains, so the last round scores only what stays. These jobs have no round to give up |
| drop by the root's estimate | A sample of 150 rows a pick leaves some picks below the least gain, and the result would show that |
| each point reports the doubtful picks that would serve it | Exact for any later choice, but by a rough count 11 bytes a point, all to one task: 2 GB at 200M |

Prefixes remained for what one task could not hold, and ended lists far too early. [least-gain.md](least-gain.md) has what replaced them.

## What given points cost

Timing every option on a quiet machine found one far from the plain job: 1,000 given points took 22 s against 6.7, at 10M rows and k = 1,000. The picks earn
only 0.11 of what is left, so every leaf searches for hubs. Its radius assumed that each row starts at a loss of 1, where the given points had left about 0.4,
so it compared nearly all pairs. The radius now follows the loss that only a negligible part of the weight exceeds. At 2M rows that took the leaves from 32 CPU s
to 19, beside 6 to 7 for the plain job. On four sets of 100 loose stars under a given point it cost 0.002 to 0.012 of the optimum, and the least share was 0.94.

The mergers' visits still use the wide radius. Counting the given points' value toward promise 5 would end the search altogether, but the user asks for what the
new picks add.

## New fields in a request

The first release refuses to decode a request with an unknown field. A plain `min_gain: null` would have stopped every earlier client from reading any job, and every earlier
coordinator too during an upgrade. Such fields default to `UNSET`, which is never written.

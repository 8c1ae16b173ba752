# The certificate and the random estimate

A value alone does not tell a user whether a subset is good. Each result therefore carries a proven floor on its share of
the optimum and an estimate of a random subset's value. Both had to fit in the scoring round, with no further exchange.

## Upper bounds on the optimum

| bound | cost | verdict |
|---|---|---|
| total weight: no score exceeds 1 | none | used always |
| the value plus the k largest gains of single further points (submodularity) | every pair of points | used when the job is small |
| cosine only: sum over partitions of sqrt(rows x a bound on the partition's own optimum) | every pair inside each partition: 4 scoring passes at full size | dropped. With 4 points for each pick a partition's own optimum is near its row count, which gives the first bound again |
| cosine only: sqrt(n x the k largest eigenvalues of the second-moment matrix) | n x dim^2, more than the pass itself when it applies | dropped. It is the first bound again once k reaches the dimension |
| the second bound, with gains only of the mergers' candidates, or measured on a sample | cheap | not a proof: the optimum may use any point |
| the sum of the partitions' own optima | cheap | false: a hub in another partition can beat every local point |
| greedy's 1 - 1/e | none | holds for exact greedy on all the data, which the tree is not |

The two cosine bounds were dropped on these arguments, without being built.

The second bound needs every candidate in one place. The sample for the random estimate already brings k + 4,096 points to
the last task, so when that is all of them the bound costs no traffic. It reuses the exact pass with one flag, which holds
each point's cover fixed. On 4,000 points of the benchmark corpus with k = 10, it lifts the certificate from 0.32 to 0.82,
and the last task takes 0.09 s. A cap of 2^30 on candidates^2 x dimension keeps it near that.

So on large jobs the certificate is only the mean score. That is weak for `coverage` with a strict threshold, where a subset
that covers 5% of the points may be optimal. We know no bound that is both proven and cheaper than all pairs.

A test finds the true optimum of 20 points by trying every subset, for each objective, with weights and given points, and
checks that the certificate never exceeds the true share.

## The random estimate

Scoring a random subset exactly would double the round. Instead each partition sends its first rows, in proportion to its
size: shares are sorted by a keyed hash, so those are a uniform sample. The last task takes k of them as the subset and
4,096 more as probes. The k points' own scores are added exactly. Leaving them out would be a large error for `coverage` and
`rbf` at strict settings, where covering itself is most of what a random pick does.

The first version drew one subset. For small k the luck of that draw is a larger error than the choice of probes, so up to
32 subsets now share the probes.

| benchmark corpus, 64 dimensions | one random subset, exact | estimate |
|---|---|---|
| 400,000 points, k = 50,000, 2 partitions | 272,958 | 272,689 |
| the same, 200 partitions | 272,958 | 272,189 |
| 200,000 points, k = 1,000 | 99,839 | 99,963 |
| 200,000 points, k = 100 | 79,414 | 79,405 |

The last task takes 0.08 s on one core at k = 50,000.

## The map

The report's map is part of a task's output, so it must be the same bytes on every CPU, and LAPACK's SVD is not. It uses
power iteration with every factor rounded to whole numbers up to 10,000. Their products are exact in float64, in any order.

# Where the report's pictures come from

The page needs points that a result did not hold: some that each top pick represents, and the worst represented of all. Both need every
point's nearest pick, which only the scoring round knows.

| option | cost | why or why not |
|---|---|---|
| Download the assignments and choose in the client | every row crosses the network: 4.6 s at 10M rows | does not scale, and needs the cluster |
| A job of its own when the report is asked for | one more exact pass | a saved file, and so `select --from`, could never show them |
| **Note them while scoring, in every job** | see below | chosen: a Parquet result is then whole |

A share keeps at most 240 rows, and each step of the reduction thins them again. That takes 0.1 ms for a share of 25 rows, 0.6 to 1.4 ms for
200,000 and 11 ms for 2.5M (CPU time, best of 9, on a busy machine). The first version sorted every row of the top picks, which at k = 10 is
every row: 10 ms for 200,000. Counting a column's groups takes 2 ms for 200,000 rows, and 0.2 ms to give up on a column of URLs.

A job that did not ask for the column is scored again with it. That reuses the `score` job as it is, and also serves results of the first release.
A lookup of 240 rows would be faster, but would be a new kind of job and could not count groups.

The points beside a pick are a uniform sample, not its nearest neighbours. Neighbours would make every pick look perfect. On the tutorial's data the
sample shows that some picks stand for a mixture of shoes, bags and dresses, which is what a curator needs to see.

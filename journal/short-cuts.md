# Short cuts check their conditions

## The problem

Three short cuts of the search were taken where their proofs do not hold: the [square-root bound](bugs/target-job-under-half-of-greedy.md) with rows that may not be picked,
the [usual cells and regions](bugs/given-points-switch-off-search-for-hubs.md) beside given points, and a [rough search](bugs/picks-are-near-copies-of-given-points.md) for each row's given point.
[The manual](../docs/algorithm.md#short-cuts) now lists each short cut with its check.

## The bound

Say that a hub serves a share m of the demand, on which its average row would score g as a pick. The hub then earns at most m √g.
One row that is drawn by stake gains the sum of m² g over all hubs. So by Cauchy and Schwarz, k hubs earn at most the root of k times that gain.
Greedy's picks stand for the drawn rows that may be picked. `by_barred` measures what the others would add.

| option | verdict |
|---|---|
| No bound with a target or rows to avoid | Every such job between 0.32 and 0.56 would search for hubs, and large ones would send every row. It is only the default where nothing was measured |
| A bound from the barred rows' share of the weight | The same for any target, even one that is just like its candidates |
| **Measure what barred rows add** | Built. A target that is like its candidates, and a short list to avoid, gave the same value as before |

## What else hid hubs

With the bound mended, the planted target had 0.81 to 0.98 of what its hubs add, but 0.21 beside 20 given points. We took that for a wrong threshold. It was three other things.

- A leaf that sends k picks searched unserved rows. They had so many edges that it kept 1,244 of 20,000, and saw few hubs. It now serves them first.
  Doing so under `coverage` too dropped rivals, and a least gain's list grew from 126 picks to 142, so that is not done.
- The root's trial met three hubs, all in near cells, and its search then found 4% of the hubs' pairs. A trial that finds hidden hubs is now repeated on eight times the rows, and looks at ordinary hubs as well as the best.
  With both, the job had 0.97 in 4 partitions, and 0.64 in 20 or 100.
- A leaf holds a part of the hubs, but its trial was sized for all. Sized for its part, those two jobs have 0.86.

## Beside given points

| option | planted stars | verdict |
|---|---|---|
| The search that unserved rows get, with made-up spokes | 1.00 | Their radius is nearly a right angle, so any such job would compare all pairs. Not taken |
| **Only real spokes raise the effort** | 1.00 in one task, from 0.50 | Built |
| A candidate counts if it adds 0.7 of a hub's gain | 0.62 to 1.00 over six small instances | Too high for a proof of half |
| **It counts if it adds more than an average pick** | 1.00 in five of them, and 0.73 | Built |
| **A trial row's nearest site in each band of distance** | 1.00 with [near copies](bugs/copies-hide-hubs-beside-given-points.md), from 0.38 | Built. Copies filled its two nearest |
| A leaf tries real spokes, to set the regions' margin | | Not built. In 30 partitions, about one row in a thousand has its hub in its own leaf |
| **Rows visit every region** | 1.00, from 0.80 | Built, up to 2^28 visits and 2^51 products |

**Still open.** Past those limits the mergers search as before, and `test_a_job_of_any_size_finds_hubs_beside_given_points` is expected to fail. At 200M rows of 768, all pairs could take some thirty times as long as the rest of the job.
The way on is a trial across all leaves before the rows are routed, which needs two more stages.

## Measured

`python -m bench.short_cuts` has the cross. We ran about 40 of its 180 cases, some of them before the last changes. The worst that was not mended later had 0.63, for stars in a large group.
On 90,000 rows of the corpus with 50,000 given points, the picks add 0.975 to 0.996 of what exact greedy's do, on four routes.
Beside 2,000,000 given points of 64 numbers, picks among 20,000 near copies and 200 new rows add 1.00 of what the new rows do, from 0.45. That took 30 CPU seconds, from 21.

These are CPU seconds in one process, in turns with 0.7.0, on a very busy machine. The same work varied by a half between runs. The data is the corpus, but for the noise.

| job | 0.7.0 | now | what the picks add |
|---|---|---|---|
| plain, k = 30,000 of 2M x 128 | 88, 79 | 74, 64 | the same |
| 5,000 given, k = 500 of 300,000 x 256 | 7.8, 9.9, 7.6, 7.7 | 9.4, 9.9, 12.6, 9.3 | -0.1% |
| 100,000 given, k = 500 of 300,000 x 128 | 14, 14, 20, 14 | 24, 26, 20, 32 | +9% |
| 5,000 given, k = 5,000 of 1.5M x 64, by region | 34 | 97 | +1.4% |
| 5,000 given, k = 200 of 300,000 x 64 of noise | 4.5, 2.8 | 11, 9.0 | +12% |
| a target like its candidates, k = 2,000 of 400,000 x 768 | 14, 11, 13 | 9.2, 8.0, 11 | the same |
| one source as the target, likewise | 6.8, 10, 7.1 | 17, 14, 15 | the same |
| 2,000 rows to avoid, k = 3,000 of those rows | 32 | 26 | the same |

The plain job does the same search as before, so its lead is noise. Where hubs do hide beside given points, a job compares all pairs: 400,000 rows of 256 took 146 s, from 8.

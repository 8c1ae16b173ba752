# The rows that leaves keep for the root

## The problem

Under `coverage` or a least gain every leaf copied all its rows into its output, in case the root needed them: 3 TB at 2B x 768. And a least gain that halved the list took 121 s beside the plain job's 15,
nearly all of it in picking anew, for 0.1% of the value.

The root reads rows for three things. It looks for uncovered rows, to fill idle places. It picks anew for a short list. With groups or a target it also sums exact gains, as no round is left to score twice.

## The designs

| design | verdict |
|---|---|
| Scoring sends back the uncovered rows, and its last task swaps them in | Wrong without a second scoring. A new pick can be nearer to rows of other partitions than their old one, so `represents` would not be exact |
| Every scoring machine runs the root itself, which frees a round | Three true rounds. But every machine pulls the offers with their edges, and on one box 32 nodes would each pick anew on one core. Not built |
| Scoring checks the mergers' offers, and the root chooses afterwards | Only a subsequence of what was scored has known gains, so the root could not settle the borders |
| A draft cover is scored while the mergers run, and the root gathers both | Three rounds, and bounded where k is ample. It needs a stage with two kinds of task. Not built |
| The root reads partitions from their holders, and leaves keep nothing | No copy on any route, and less code here. It needs a new kind of pull. [Built later](#reading-from-storage), for the leaves that a sample will not serve |
| **Leaves keep a sample, unless k may cover nearly all** | Built |

## The sample

With S rows in the sample and k picks, idle places can stay unfilled only if fewer than k picks cover the whole sample. The rows that are then missed are about k / S of all at most.
But "an ample k covers every row" is a promise, and no sample keeps it: a lone row looks just like the one row that a leaf holds of a small pile. So each leaf asks whether k picks could explain its share.
They leave at most 2 k / (e m) of its m rows without a neighbour at the square of the threshold. If more are alone, it keeps a sample, and otherwise all.

**Our first rule** asked for a neighbour at the threshold itself, and [took the rows of hubs for lone ones](bugs/kept-sample-misses-lone-rows.md).

For a least gain the sample lacks the few best rows of a much shorter list. Each leaf therefore also picks for k/16, k/256 and so on. A test has ten hubs among 100,000 rows, none of which is among the best 200 picks.

## Not picking anew

A list must have 0.96 of greedy's value. No short list is worth much more than all k picks, so if the weak picks hold under 4% of the gain, only the length is in doubt. Lists that were only thinned had
1.01 of greedy's length at half of k, and 1.10 at a tenth ([least-gain.md](least-gain.md)). So a large job now reads 32 rows a pick, and keeps its list if at least 0.3 of it seems to stay, with 0.96 of the gain.

On 1.6M x 64 with k = 12,500 and the median gain as the least, the job fell from 108 CPU s to 53, with the same length and value. The plain job takes 38 to 42. Our first bound, of 2%, did not apply there.
Beside its own picks as given points that job takes 59 s, with 40 groups 25, and under `coverage` at 0.7, where a third of the rows are covered, 93. These are single runs in process. The sample has only been run scaled down, in tests.

## Reading from storage

Near `auto` no leaf can rule out an ample k ([why](bugs/kept-sample-misses-lone-rows.md)), so all copied every row. Yet the root reads none of them unless a pick seems idle.
Such a leaf now leaves its bucket empty, and its root's order says where all the partitions are. A root that comes to an empty bucket reads that partition from its holders, and applies the
job's filter, lists and weights itself. That serves plain jobs, targets and large groups, and in five kinds of job the picks are those that the copies gave. It has been run only scaled down, in tests, one of them on five machines.

The sample stays, since it is drawn by weight and loss, and the first partitions are not. Rows that are under an eighth of their partition are still copied, or a root that did read them would fetch eight times as much.

## Still open

- Where k is in fact ample, the root reads every row.
- A least gain still runs all the mergers in its root, and with groups or a small target the root scores every row that counts. [routes.md](routes.md#a-least-gain) has the designs.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Kept rows

Under `coverage` or `--min-gain` the leaves keep stored rows for the root. A large job keeps a sample, drawn by weight times loss, of 2^29 numbers or 64 rows a pick, whichever is more.
A job is large if it has four times that, which is 34M rows of 64 numbers. For a least gain, each leaf adds its picks for a sixteenth of k, a 256th, and so on.

Under `coverage` a sample will not do if k picks may cover nearly all, since the root must then find the last few. A large leaf then keeps nothing, and the root reads its partition from storage if it comes to need it.
Only rows that are under an eighth of their partition are still copied. A leaf takes k to be so ample unless more of its rows have no
neighbour in its share than k picks could explain, or the least gain is that of eight sampled rows. A neighbour here needs only somewhat less than the square of the threshold, since two rows of one pick can lie that far apart on average.
On the route for a target the root may need all candidates. It finds them in the same way under `coverage`, and otherwise the leaves copy them. They copy a large group with a least gain, weights or given points, too.

A job with a least gain and over 2^32 rows times picks does not pick anew if at most 0.7 of its picks would go, and they hold under 4% of the gain.

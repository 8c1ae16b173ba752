# Quotas and targets within three rounds

## The problem

A leaf of a plain job needs nothing but its share, which is a random part of both the candidates and the demand. With quotas it
does not know a group's part of k. With a target of 0.1% of the rows it holds 200 of them, too few to choose 1,000 picks for.

## Which round pays

| option | for | against |
|---|---|---|
| spend round 1 on a census or on the target's sample, and have no mergers (built) | exact quotas and one numbering of the groups before the leaves run; one shape for both features | one task picks for a whole group |
| leaves guess quotas from their own counts, and large groups keep their mergers (not built) | a huge group scales like a plain job | leaves near a threshold disagree on a group's form; regions times groups buckets; no help for a target |

The choice was made on paper. The second option is the way on if groups with tens of thousands of picks matter. One group of 3M rows with
k = 500 reached 0.997 of the plain job's gain, and with k = 20,000 it reached 0.985.

## Groups

- Core-sets for every group above 260,000 rows reached 0.965 of separate jobs (2M rows, 5 groups, k = 500). A separate job takes up to
  1,000,000 rows whole, so a group now does too, at the price of traffic.
- The root's least effort, once for each of 1,000 groups, took 338 CPU s at 10M rows, against 125 for the plain job. With effort in step
  with the rows it took 138 against 154. Milliseconds, and gain against full effort, for one group:

  | rows, k | effort 1 | 1/4 | 1/8 | 1/16 |
  |---|---|---|---|---|
  | 4,000, 10 | 160 | 99, 1.003 | 56, 1.002 | 38, 0.995 |
  | 12,000, 50 | 336 | 161, 0.997 | 94, 0.984 | 91, 0.963 |
  | 60,000, 10 | 752 | 243, 0.959 | 149, 0.936 | 103, 0.929 |

- Greedy on the whole matrix takes 0.1 ms for 30 rows and 1.3 ms for 500, where the graph takes 1.1 and 4.4.
- A wrong guess: falling back on the root's search when picks earn little. Two picks always earn little, so the largest groups ran three
  searches, and 100,000 rows took 4.0 CPU s in place of 0.8. The one search now gets its care beforehand.
- Another: that CPU time tells the wall time. On a quiet 32-core machine, 1,000 groups in 100,000 rows took 4.1 s against the plain
  job's 1.5 s, with half of its CPU time, because threads passed the GIL at every small call. Letting one thread at a time work on tiny
  groups took a busier machine from 5.5 s to 2.4 s, beside 3.4 s for the plain job. Groups of thousands of rows still contend: 700 of
  them took 29 s against 12.7 s. A native loop over groups would end that.

## Targets

Every leaf runs greedy for one shared sample, which is what the proof asks for: an objective that does not depend on where the candidates went.
The usual script, selecting inside the target and taking the nearest candidates, is the optimum when there is a pick for each row of the
target, so it is a finalist. Its picks also stand in for other leaves' when a leaf may send fewer than k.

With 100 partitions and about 4,000 of 100,000 candidates reaching the root, all 13 planted families reached their optimum.

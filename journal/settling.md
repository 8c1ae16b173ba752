# One machine against SuperKMeans

## The problem

Hierarchical SuperKMeans, followed by the point nearest to each centre, took 0.5 s on one core for k = 1,000 of 200,000 x 64, and 2.7 s for
100,000 x 768. `medoid.select` took 2.4 and 5.3 s on the same busy core. The aim was to be as fast, with no loss of quality. **It was not reached.**

Times are CPU seconds on a busy AMD EPYC with VNNI, and vary by a third. Quality is the share of the old search's gain over random, one seed each.

| 200,000 x 64, before | pairs | edges | seconds |
|---|---|---|---|
| shortlist | 1,230M | 5M | 0.66 |
| phases | 1,340M | 18M | 0.89 |
| swaps | | 8M | 0.30 |
| ranking the picks | 140M | 4M | 0.24 |
| exact scoring | 200M | | 0.16 |
| a frame that no task read, and a copy of the only share | | | 0.09 (0.8 at 768 dimensions) |

A pair costs 0.3 ns at 64 dimensions and 2.4 at 768, near what the core can do. The peer's training needs about 50M pairs. So no faster loop
would do, only fewer pairs. Scoring and ranking, which the peer does not do at all, already take 0.4 of its 0.5 s.

## Candidates from k-means: wrong

Under a squared distance, a cluster's best member is the one nearest to its mean. So k-means was expected to give a shortlist almost for free.
All these lists were finished in the same way, by the one graph described below. `experiments/k_means_shortlist.py`, at commit 8bbf326, has the first three.

| shortlist, k = 1,000 | seconds | corpus | text | blobs | uniform |
|---|---|---|---|---|---|
| the 3 nearest to each of 2k flat centres | 0.21 | 0.87 | | 1.01 | 0.87 |
| the nearest to each of 6k centres in 128 cells | 0.09 | 0.78 | 0.89 | 0.98 | 0.81 |
| the 4 nearest to each of 3k such centres | 0.08 | 0.91 | 0.96 | 1.05 | 0.97 |
| the 12 nearest to those, then a survey of them | 0.38 | 0.97 | 1.00 | 1.05 | 1.02 |
| the old survey, in batches | 0.66 | 1.00 | 1.01 | 1.01 | 1.01 |
| a survey on one graph, a quarter of the rows and of the pairs | 0.27 | 0.99 | 1.00 | 1.05 | 1.04 |
| **the same on half** | 0.38 | 1.00 | 1.01 | 1.05 | 1.08 |

Where clusters overlap, a good pick serves a tight part of a cluster, and its mean does not show that.

The survey got better as it got cheaper. One graph keeps batches from listing rivals for the same place. And a candidate's own row no longer counts:
on one job that had filled the list with outliers, for 0.06 of the gap. The k rows with most at stake join the list instead, which keeps heavy rows.
That job was `unnormalised/5` under `rbf`, so this set is no longer held out for the survey.

## One graph, under ceilings

Most of the phases' edges serve early picks, which swaps then move. So each row gets a ceiling that the final picks will beat, and greedy starts there.

| a row's ceiling is its distance to | edges | corpus | blobs | duplicates |
|---|---|---|---|---|
| the nearest of k shortlisted sites | 1.8M | 0.93 | 0.69 | 0.38 |
| the nearest of k/4 | 7.6M | 0.98 | 0.98 | 0.90 |
| the nearest of k/2 rows drawn as k-means++ does | 6.9M | 1.00 | 0.92 | 0.04 |
| **the third nearest of k** | 5.8M | 1.00 | 1.01 | 1.00 |

A ceiling is a pick that does not exist. If it lies inside a tight cluster, the cluster seems served and gets nothing. The third nearest makes that rare,
but with as many clusters as picks it still hits one in twelve. So rows that no pick reaches get their true loss, and swaps run again if that is much
worse than promised. A test then found that a ceiling of exactly 0 kept a row from visiting any cell, so that it had no edges to swap to.

Tried and dropped:

- A second, thinning survey before the graph saved 0.15 s, and lost 0.1 on uniform data. Half the rows saved as much, and lost 0.01 to 0.1.
- Leaving the scaffold's members off the list lost 0.4 to 0.6 on heavy tails and on duplicates.
- Under k = 200 settling lost up to 0.08 without the polish, and up to 0.03 with it. At k = 300 it lost 0.006. It starts at 400.
- At k = 5,000 and 20,000 it lost 0.02 and 0.03, and saved a quarter. It stops at 3,000. Coverage and searches for hubs keep the phases.
- Ranking the picks by settling halved that step, and took up to 0.1 from the first ten. Ranking without the polish took 0.04.
- The search for pairs has no hot spot left: a third is dot products, and the rest is spread over comparing, collecting and sorting edges.

## What it costs

| `bench.quality`, the 42 jobs that now settle | median | worst | change in a job: least, median, most |
|---|---|---|---|
| before | 0.999 | 0.838 | |
| after | 1.002 | 0.889 | -0.021, +0.004, +0.059 |

The gains are on data with little structure, or with many small clusters. On the corpus and its kin the loss is up to 0.01. On three sets that were never
looked at, with k = 1,200, the gain over random changed by -0.004 to +0.004 with and without weights, and by -0.004 to -0.008 under a filter. With given points it did not
change: there the picks earn little, the search for hubs runs as well, and it won. Eight planted instances of `bench.worst` with k = 1,000 reached 0.997 or more.

| CPU seconds, in turn on one busy core | before | after |
|---|---|---|
| 200,000 x 64, k = 1,000 | 2.9, 2.9, 3.0 | 1.7, 1.9, 1.9 |
| 100,000 x 768, k = 1,000 | 5.2, 6.8, 7.5 | 4.8, 5.4, 5.9 |
| 400,000 x 64 of `blobs`, k = 1,500 | 4.7, 5.6, 5.9 | 3.7, 4.7, 5.4 |

docs/performance.md has a quiet machine's figures. The search still takes 1,400M pairs. Every budget that was halved cost 0.005 to 0.02 of the gap and saved a tenth
of the time, so more tuning will not close the rest. Not tried: taking ceilings and cells from a few principal axes of long vectors, and using each distance for both its rows.

The first 10 to 100 of 1,000 picks gain up to 0.05 less over random than before, since greedy's early picks are no longer in the set.

## With the same bytes

| change | seconds before, after |
|---|---|
| in process, a frame is made only when a task names it | 0.05 and 0.2, nothing |
| the root does not copy a share that came in one piece | 0.58 at 768 dimensions, nothing |
| the few nearest sites are inserted by all lanes together | 0.13, 0.08 |
| the Hadamard transform stays in registers | 0.024, 0.017 to encode |
| Ward's order of 8,192 cells brings a row up to date when it is read, and writes no columns | 5.5, 3.0 |

The last was most of a large frame's time, on one thread. The rest of that frame is k-means, which uses all the threads.

## More threads

The aim was that `select --from` keeps gaining up to 32 threads. On 1M rows the job now takes 2.8 s on 16 and 2.4 s on 32, where 0.1.0 takes 3.3 and 3.8.
That is a gain, but only five times one core's speed. Lazy greedy's picks, the swaps' moves and NumPy's passes are serial.

On 6.4M rows **nothing is gained past 16:** 19.3, 12.4 and 12.6 s on 8, 16 and 32. The leaves take 35 CPU s, and 4.4 to 5.1 s on any of those counts. We guessed
that page faults were the cause, but making glibc keep its memory changed nothing (5.5 s). A leaf holds the interpreter's lock for 8% of its time, spread
over dozens of lines. That and the frame's 1.8 s are the limit. Leaves in processes of their own should mend it, and were not tried.

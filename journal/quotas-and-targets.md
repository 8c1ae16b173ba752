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

- A wrong guess: falling back on the root's search when picks earn little. Two picks always earn little, so the largest groups ran three
  searches, and 100,000 rows took 4.0 CPU s in place of 0.8.
- Another: that CPU time tells the wall time. On a quiet 32-core machine, 1,000 groups in 100,000 rows took 4.1 s against the plain
  job's 1.5 s, with half of its CPU time, because threads passed the GIL at every small call. Letting one thread at a time work on tiny
  groups took a busier machine from 5.5 s to 2.4 s, beside 3.4 s for the plain job. Groups of thousands of rows still contend: 700 of
  them took 29 s against 12.7 s.

## Many groups in one call

With 365 groups in 10M rows and k = 1,000, quotas took 2.8 times the plain job. The GIL was blamed, but CPU time alone was 149 s against 48: greedy's
shortlist, cells, graph and polish took 390 ms to find three picks. So batching the same search would not have done.

`few.cpp` is a search made for a few picks, and it takes all of a task's groups at once. It needs one kernel: for each of some rows, the loss that would
be left if it were picked. Greedy on random rows gives a start. Lloyd's rounds then show where better picks lie, since under a smooth objective the best
row for a cell is near its mean, and a mean has far less noise than a sample's verdict on every row. Each pick makes way for the best of the 31 rows near there.
The exact pass also takes the groups in one call, where it had made one for each group in each partition. The job now takes 23 CPU s, and its value is higher.

Gap closed against a job for each group, on slices of the corpus with 32 dimensions, and CPU ms for a group:

| rows, k | 27,000, 3 | 4,000, 10 | 12,000, 50 | 60,000, 10 | 330,000, 10 | 60,000, 60 |
|---|---|---|---|---|---|---|
| in NumPy: one round, 8 rows near each centre | 0.991 | 0.963 | 0.928 | 0.950 | 0.948 | 0.880 |
| three rounds, 16 rows | 0.998 | 0.989 | 0.980 | 0.982 | 0.985 | 0.933 |
| native: 31 rows, a sweep, a sample of 8,192 | 0.981, 17 | 0.983, 9 | 0.993, 127 | 1.007, 33 | 0.963, 95 | 0.990, 426 |
| a sample of 16,384, up to three larger starts (about as built) | 1.003, 29 | 0.991, 26 | 0.996, 179 | 0.999, 99 | 0.999, 152 | 0.995, 527 |

- Past 64 picks it is no quicker than greedy, which therefore stays. Thresholds keep greedy too, at 1.2 times the plain job's CPU time (2M rows, 73 groups).
- On the other generated shapes and on Fashion-MNIST's pixels, under cosine and rbf, it closed 0.978 to 1.04. On uniform data, which has no means to find, 0.91 to 1.08.
- Half of greedy: a sweep tries every row on a sample in which a hub has dozens of rows. If none would add more than an average pick gains, no set gains twice as much.
  If the picks earn too little for such a sample, the group gets a root's full search. The hurried greedy, tried there first, missed one hub in eight.
- A start among uniformly drawn rows missed one of seven small clusters beside a huge one. Its rows are now drawn by what random picks leave.
- One int8 space serves all of a task's groups, since fitting one for each is Python again. A group for which it proves too coarse is searched again in float32.
- Groups with a target had a root's search each: 62 CPU s at 2M rows and 73 groups, against 11 without quotas. In the one call they take 2.0.
- A trap: a C++ `float` parameter made nanobind try its conversions, and so pass float32 codes to the int8 overload. Cosine's 2.0 needed none, and hid it.

## The search moves to Python

`few.cpp` (at 8bbf326) had its own greedy, sampler and 14 numbers, which no Python test or reader saw. Its steps are now in `tree/few.py`, over two
kernels that take all groups at once: each point's nearest sites, and the loss that each site would leave. The native code went from 385 lines to 147,
and the Python from 89 to 440, so the whole is longer. Of 21 named numbers 12 remain.

The difficulty is recentring. The C++ moved one pick at a time, which in Python is a dozen calls for each of up to 64 picks, in each of several rounds.
Gain over random against the C++, on 45 shapes (5 kinds of data, 20 to 100,000 rows, k from 1 to 60), and CPU time on a busy machine:

| picks move | judged on | mean | worst | time |
|---|---|---|---|---|
| in 4 turns | rows that have the pick among their 4 nearest | 0.964 | 0.70 | 0.9 |
| in 4 turns | among their 16 nearest | 0.991 | 0.91 | 1.1 |
| in 2 turns | all rows | 0.974 | 0.71 | 0.9 |
| in 4 turns | all rows | 0.992 | 0.88 | 0.9 |
| in 8 turns | all rows | 0.996 | 0.92 | 1.0 |
| in 16 turns, with the sweep's newcomers as options | all rows | 0.998 | 0.96 | 1.0 |
| the same, with a start on twice the rows | all rows | 1.000 | 0.96 | 1.6 on whole jobs |

The worst shape is always noise. Built: 8 turns, the newcomers, and the smaller start. On 18 whole jobs with 10 to 10,000 groups (1M x 64 and 400,000 x 384)
it gains 0.997 to 1.003 of what 0.2.0 does. On 4 threads it took 0.6 to 1.1 times the CPU time and 0.6 to 1.5 times as long, in one run on a busy machine, where
the same job's time varied by a third.

- A wrong guess: that a pick's new place matters only to the rows around it. In many dimensions a good site takes a few rows from every cell.
- Adding the best newcomer and dropping the least missed pick was a mechanism of its own, and no better than offering the newcomers to each pick.
- CPU time hid the interpreter's lock again. A task makes thousands of NumPy calls however few groups it has, so with 100 groups in 32 tasks on 4 threads
  the root took 4.4 s against 2.2. In 10 tasks it takes 2.4 s, so tasks are now four times as large. About 30% of a task is NumPy on one thread, so
  on many cores a small job should still take longer than it did. That was not measured.

## Requests with no meaningful answer

`--balance source` with a target from a source of its own scored 0, since a pick serves only its own group.

| option | why or why not |
|---|---|
| every group covers the whole target by itself | groups repeat each other's picks, and scoring needs a group that meets all others |
| one greedy over all groups, within their quotas | the right answer, but a further route |
| **refuse, and name the way that works** | a job for each group with the earlier picks given is that greedy, group by group |

How much that script loses was measured later, with exact greedy on the tutorial's images: 500 of them as the target, 5 groups, k = 20 and 100. Against one greedy within the
quotas, a job for each group with the earlier picks given has 0.90 to 0.93 of the gain over random if the groups are alike, and 0.84 to 0.87 if they differ. Groups that each cover the
target by themselves have 0.05 to 0.50. So neither is an answer to give unasked, and they are all that the existing searches can do: shortlists, swaps and ranking each assume that
any pick may replace any other. The true answer also needs a second rule for scoring, chosen by the data, which `score` and assignments would have to find again. The refusal stays.

A k below the number of groups is not refused, as "at most one pick from each video" is a fair request. The seed breaks the ties, and a warning counts
the groups that went without. Warnings are worked out when a result is read, so one function serves every interface, and stored results too.

## Targets

Every leaf runs greedy for one shared sample, which is what the proof asks for: an objective that does not depend on where the candidates went.
The usual script, selecting inside the target and taking the nearest candidates, is the optimum when there is a pick for each row of the
target, so it is a finalist. Its picks also stand in for other leaves' when a leaf may send fewer than k.

With 100 partitions and about 4,000 of 100,000 candidates reaching the root, all 13 planted families reached their optimum.

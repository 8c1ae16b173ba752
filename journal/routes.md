# Routes, and the tasks that many machines wait for

## The problem

One box lends a lone task all its cores, and 800 machines of one core cannot. We looked for such tasks in two ways. `python -m experiments.routes DIM 2e9` asks the real planner about 10,000 partitions, from a few real leaves.
`python -m experiments.lone_tasks` runs whole jobs with one thread a task. *Gain* is over a random subset. Every figure is one run on a busy box with AMX, where equal runs differ by a quarter.

## What the planner does

For a filter on 2B rows of the corpus. The figures are of the largest task after the leaves. Memory is the plan's estimate. Seconds were measured on like tasks of smaller jobs, and those in brackets are only the plan's.

| dimensions | eligible rows | k | route | s | MB pulled | GB |
|---|---|---|---|---|---|---|
| 64 | 10,000 | any | all rows to the root | 0.3 | 2 | 0.2 |
| | 100,000 | 10; 1,000; 5,000; 50,000 | the same | 1.1; 1.4; 2.4; 4 | 15 | 0.3 |
| | 400,000 | 100; 1,000; 5,000; 50,000 | the same | 1.5; 4.3; 9; **18** | 58 | 0.9 |
| | 1M | 1,000; 5,000 | the same | 7; **20 to 25** | 144 | 2.0 |
| | 4M to 2B | 10, 100 | core-sets to the root | (1.7) | 33 | 0.4 |
| | | 500, 1,000 | 13 to 33 mergers | 1 | 61 | 0.6 |
| | | 5,000 | 76 | 0.7 | 35 | 0.5 |
| | | 50,000; 200,000 | 750 | (1.2; 2.1) | 26; 46 | 0.4; 0.7 |
| 768 | 100,000 | any | all rows to the root | (7) | 156 | 1.3 |
| | 400,000 | 1,000 | 261 mergers, each of which reads all rows | **10** | 106 | 1.6 |
| | 4M | 1,000; 50,000 | 257; 778 of those | **(16; 67)** | 226; 877 | 3.0 |
| | 100M, 2B | 10 | core-sets to the root | (11) | 208 | 1.5 |
| | | 1,000; 5,000 | 25 to 35; 80 to 108 mergers | (5; 11) | 77; 158 | 1.1; 2.3 |
| | | 50,000; 200,000 | 620 to 840 | (11; 15) | 146; 252 | 2.3; 3.0 |

So no task passes 3 GB. 4M rows in 10,000 partitions were slow on one box for another reason: a leaf with a core-set takes 6 to 10 ms however few its rows.
The plan's seconds for a root with all rows take no account of k, and are up to six times too low.

## One root for up to a million rows stays

**Wrong guess:** that these jobs need only be sent to the mergers. Their longest tasks then take 2 s together, but the subset is worse.

| gain, against one root's | 60 or 100 partitions | 1,000 | 100 rows in each |
|---|---|---|---|
| k = 1,000 of 1M | -0.060 | -0.063 | -0.092 |
| k = 5,000 of 1M | -0.053 | -0.031 | -0.141 |
| k = 4,000 of 400,000 | -0.031 | | -0.095 |

With unrounded codes, three times the mergers' effort and twice the pool, the last still lost 0.019. The limit is 0.01. A cheaper root [failed too](quicker-root.md#a-root-with-all-the-rows).
Whoever closes this gap can also give mergers to groups, and to smaller targets.

## Ceilings from very few picks

The last column was a fault of its own, and befell any filter that leaves a few million rows. A leaf guesses its rows' ceilings from as few as 26 picks, by shrinking distances as they shrink from rank to rank.
In round clouds they shrink ever more slowly, so the guess lay below what any pick could reach, and hardly an edge was left. A ceiling is now deeper by the root of k over twenty times the leaf's picks.

| k over the leaf's picks | times as deep | change of gain |
|---|---|---|
| 16 | 2 (the rule gives 1) | -0.006 to -0.011, on four data sets |
| 105 | 2 | cloud +0.18, long tail +0.04, documents +0.02, sheets -0.008 |
| 154 | 4 | corpus +0.06 |
| 66, other data | 1.8 | heavy cloud +0.07, folded +0.02, taxonomy +0.01, clips -0.005 |
| 390, the same | 4.8 | heavy cloud **14 times**, taxonomy +0.09, folded +0.09, clips -0.03 |
| 40, as in the main job at full size | 1.4 | corpus +0.004, for a fifth more edges |

Data of few true dimensions loses a little, and a leaf's own steps do not tell it from a cloud. Three jobs of the panel moved by +0.005, +0.002 and -0.001, and the first two took a tenth longer.

## Mergers that read all the rows

A leaf with 100 long rows cannot show that half of greedy is safe, so hubs are searched for. The regions were fixed for all 2B rows, and each one's merger read and routed the whole sample. For k = 1,000 of 400,000 x 768:

| regions for a merger | mergers | s each | CPU s |
|---|---|---|---|
| 1, as before | 256 | 10 | 2,500, from 16 of them |
| **4** | 69 | 13 | 900, from 5 |
| as many as its picks allow ("Keep regions together where every merger reads all the rows") | 10 | 45 to 55 | 436 |

**Wrong guess:** the plan's seconds, which follow rows and not pairs, said that the last would take as long as the first. One root would take about 30 s for this job, so it is still dear.
The cure is better evidence than a small leaf has, and we found none that needs no round.

## Each kind of job

k = 20,000 of 3.2M x 64 in 16 partitions. The *path* is the sum of each stage's longest task. This job is too small for the changes below.

| | CPU s | path, s |
|---|---|---|
| plain | 57 | 6.4 |
| beside 20,000 given points | 98 | 7.8 |
| `coverage` at `auto` | 56 | 11 |
| 40 uneven groups; two | 48; 81 | 11; **29** |
| a target of 1.4M rows | 56 | **33** |
| a least gain that keeps half; a twelfth | 58; 124 | **26; 83** |

The root of a group or a target holds 3 GB at most, so its time does not grow with the rows. It took 43 s at k = 50,000.

## Large targets

Every leaf searched the same stand-ins for the same 1.2M rows. Leaves in one process now share that, which took their stage from 132 and 149 CPU s to 25 and 27, for the same values.

A leaf also has enough of a large target by itself, so the job can go through the usual mergers. With 7M rows, of which half are the target:

| | one root, s | merger and root, s | gain |
|---|---|---|---|
| k = 50,000, corpus | 43 | 2.7 | +0.046 |
| k = 20,000: corpus; long tail; sheets | 24 to 32 | 1.2 to 1.5 | -0.004; +0.004; -0.009 |
| with 3M rows, k = 4,000 or 20,000 | 14 to 30 | 1.7 to 2.8 | -0.012 to -0.021 |
| k = 20,000, most of the target from other domains | 37 | 1.1 | **-0.97** |

So it does so only where one root lacks room, and only if the target lies among its candidates, since regions keep the others apart. One partition tells: the share of rows with no candidate near was 0.77 for the last, and at most 0.011 for the rest.
A few such rows could still hide hubs, so random candidates must also earn enough to make half of greedy safe. Weights and given points [rule the route out](bugs/glance-misses-heavy-rows.md). Groups of that size could go the same way, if their census were not a round. That is not built.

## A least gain

It needs leaves, mergers, a root, a scoring, and a scoring of what stays. That is four rounds, and we found no fair way to three but to run the mergers in the root.

| design | verdict |
|---|---|
| No root: score the offers by worth | [Three times as many](quicker-root.md) seem good enough as are, so scoring would take that much longer. Nothing ranks the head |
| Every scoring machine runs the root | On the grid its input would be gathered and spread just as a root's output is. It is the fourth round under another name, with more bytes |
| One scoring, with the doubtful picks last | A sample tells a gain within 12%, so about a third of the list is in doubt, and their rows' reports follow n |

At full size that root would have pulled 7.5M slices, one from each leaf for each merger. It now pulls for 300 MB of mergers at once, which makes about 400,000 (by arithmetic). It also stops reading
once it knows about how many picks stay. Neither was timed by itself, and the job above did not change beyond the noise. At full size the mergers' work alone is over 120 s of that one core.
A fourth round would take the path of a list that is only thinned from 26 s to about 7 (by arithmetic). It would also spare a group's root from scoring all its rows, and delete code.

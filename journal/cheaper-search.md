# A cheaper search

## The problem

Algorithm 3 first took 0.98 of 0.2.0's time at 64 dimensions, and 1.07 at 768. The goal was 0.55 to 0.6. A call tree of single tasks, in milliseconds with VNNI:

| task | all | where |
|---|---|---|
| a leaf of the main job | 1,160 | stand-ins 316, the graph 500, greedy 116, routing 102 |
| a merger of 6.4M x 64, k = 50,000 | 870 | shortlist 227, the last graph 381, the check 147. Only 29% of its rows had any edge |
| a merger of 1M x 768, k = 5,000 | 3,720 | the last graph 2,480, which compared all pairs |
| that job's root | 4,620 | ranking the head 3,600 |

The box was shared, and equal runs differed by a third. So we counted pairs and visits, and took seconds from whole jobs on a quiet box.

## Which cells a row visits

Pairs a row, to find 95% of the gain on a real merger's edges; for the leaves, 70%. *d* is a row's squared distance to a cell, *m* the least of those, and *L* its limit.

| cells | merger, corpus 64 | corpus 768 | long tail 384 | leaf, corpus 64 | leaf, long tail |
|---|---|---|---|---|---|
| 64 sites each (leaves: 330); the nearest few, as before | 355 | 1,332 | 1,403 | 10,556 | 2,591 |
| 24 each (leaves: 170); the nearest few | 283 | 916 | 419 | 7,888 | 1,221 |
| by *d* - *m* | 676 | 1,218 | 587 | | |
| by *d* - (*m* + 2 *L*) / 3 | 139 | 767 | 330 | 5,143 | 834 |
| **by *d* / (*m* + 2 *L*)** | 164 | 824 | 387 | 5,020 | 775 |

The quotient is a little worse than the difference in mergers, but it does not depend on the scale, and one job can hold tight and wide clusters. A rule from each
cell's radius and a normal law was the worst of all. Choosing the visits in NumPy took 2 ns a pair, more than it saved, so `near_groups` is native. It routes the leaves' rows too.

A trial of 512 rows then stops the visits once they find 85% of the edges that leave the nearest cell. It first counted all edges, and under `rbf` with uneven
lengths a few rows with thousands decided: 0.93. Four edges a row gave 0.98.

The same rule for visits to *regions* saved a quarter on the corpus at 6.4M, nothing on long tails, and was worse at 200M. Not built.

## Ceilings buy more than recall

On 80,000 rows of a long tail, as a share of one machine's gain:

| | |
|---|---|
| ceilings from a quarter of k picks, among rivals | 0.965 |
| every edge found; every row meets its nearest pick; both, with three times the pool | 0.966; 0.968; 0.987 |
| without the rivals | 0.979 |
| and from all k picks | 0.988, or 0.994 with the finer frame |

So ceilings now come from up to 12,500 picks, and at most a sixth of the share: with a third, near copies lost 0.02. The worst long tail of the panel went from 0.967 to 0.996, with well under half the mergers' time.

## What else was tried

| change | effect | |
|---|---|---|
| Smaller cells and fewer pairs, with the old choice of cells | -0.006 for a tenth of the time at 64 dimensions. A visit costs as much as 60 pairs | no |
| Three fifths of the pairs for as many edges, with the new choice | the panel's median unchanged; the main job -0.004 | kept |
| Half of those pairs again | -0.01 to -0.03 for a fifth of the time | no |
| 1,200 pairs a row in the main job's leaves, with the old choice | -0.010 for a seventh of their time | no |
| The head from one graph for each length, not three | 0.95 to 0.99 of its gain, for half the time | kept |
| The same for the first 10; or half the judges | 0.71 to 0.96; 0.90 | no |
| No swaps at a root with over 2M rows, in place of a limit on edges | -0.002 for half its time. That limit had cost a job with k = 2,500 0.016 | kept |
| One narrowing for a leaf's search and routing, not three | an eighth of a wide leaf | kept |
| Four times the least effort under `coverage`, for even data in 16 dimensions | within its noise of 0.05, for twice the time | no |
| Half the pairs in a leaf's search among given points | -0.007 with 20,000 given; the job falls from 2.3 to 1.7 times the plain one | kept |
| Half the edges at k = 100 | -0.01 for a third of the leaves' time | no |
| Cells of the frame: twice the root of the rows | replaces two numbers; [+0.005](ablation.md) | kept |

## Central rows

For a small k, a leaf could run greedy on only the rows nearest to the centres of some cells (`experiments/central_rows.patch`, at commit 1069480). Gain, and the leaves' CPU time, against today's:

| cells, and the part kept | corpus, k = 100 | sentences, 100 | many topics, 300 | corpus, 1,000 | long tail 384, 4,000 | blobs, 10 |
|---|---|---|---|---|---|---|
| 256, an eighth | 1.019, 0.64 | 1.010, 0.96 | 0.987, 0.68 | 0.968, 0.63 | 0.931, 0.79 | 0.75, 0.97 |
| 512, a sixteenth | 1.013, 0.70 | 1.003, 1.07 | 0.997, 0.66 | 0.965, 0.70 | 0.947, 0.80 | 0.80, 1.06 |
| 1,024, an eighth | 1.012, 0.80 | 1.018, 1.26 | 0.998, 0.77 | 0.986, 0.77 | 0.959, 0.96 | 0.91, 1.41 |

It saves a third of a short leaf up to k = 300. But it would be one more route, it saves nothing on long vectors, and it makes the panel's worst job worse. Not kept.

## Wrong guesses

- That pairs are the cost. A quarter of them leaves two thirds of the time: visits, edges and fresh memory are the rest.
- That what no job of the panel misses can go. We deleted the second shortlist, the least step, the second pass of swaps and the later rounds of the check. Each
  came back within the hour, for a small test of piles or a long tail. The later rounds turned out to follow the wrong rows, and were [mended](faults-found.md#a-second-pass).
- A sudden loss of 0.03 was hunted in the ceilings. It was a frame that we had cached before the codes changed their range.

## Whole jobs

On a quiet box of 32 cores with AVX2 only, 6.4M x 64, as a share of 0.2.0's time in turns with it:

| k | 100 | 1,000 | 2,500 | 10,000 | 50,000 |
|---|---|---|---|---|---|
| with the new kernels, before these changes (6c149f8) | 0.98 | 0.74 | 0.57 | 0.74 | 0.79 |
| after them (b6bbfff) | 1.18 | 0.85 | 0.64 | 0.80 | 0.71 |

At 768 dimensions they gave 0.52 at k = 5,000 and 0.59 at 1,000 (9d8699f), and 0.73 on a long tail at k = 50,000 (aac1081).

**So they pay for a large k and for long vectors, and cost a tenth elsewhere.** We had timed only the first two while we worked. Two likely causes, neither yet tried:

- A merger's shortlist now gets 750 pairs for each row (a3d1e22). That gained 0.004 at k = 50,000, but at k = 2,500 it is twelve times the effort.
- A leaf that cuts its candidates and searches again finds more edges in both passes, and visits 39 small cells a row in the second.

In one process, k = 1,000 takes 1.46 of 0.2.0's time at 200,000 x 64, 1.24 at 100,000 x 768 and 0.70 at 1M x 384. The first two go to one root. Its pairs were not cut
when `pairs_per_edge` was, so it lists more edges than before.

The sixth of a share for ceilings (a6dd155) mended near copies, and cost a held-out job of 250 partitions 0.013. A count of picks is a poor sign of copies; their gains would be a better one.

## What is left

On 1,000 cores with VNNI the leaves take 0.93 of 0.2.0's CPU time, and the root is slower: it pulls 54M edges, and its greedy takes 2 CPU s. The ceilings set that number.
A third of a leaf goes to its 4.8M edges, and halving those costs more than the main job has to spare. A wide leaf keeps under half of its threads busy.

# A least gain at any size

## The problem

Every listed pick must gain the least gain, exactly, and a job has three rounds. Exact gains come from scoring, and dropping a pick calls for scoring again.
A plain job gave up its mergers for that, with a root of up to 12 GiB, and a root with groups or a target held all their rows. Past those sizes prefixes were
scored, and the list ended at its first weak pick ([parameters.md](parameters.md#the-least-gain-in-three-rounds)).

## The designs

| design | verdict |
|---|---|
| Order by the root's estimates, and keep prefixes | Not built. 150 rows a pick give a gain to about a tenth, so among thousands one fails while the rest are well above. Under `coverage` one idle pick ends the list |
| Each row reports the doubtful picks that would serve it | Not built. It is exact only if the sure picks are sure, so prefixes stay as a fallback. Its traffic follows n, and the report's examples would need every row too |
| Score the mergers' offers, with no root | Not built. Nothing settles the borders, and it is a new route |
| A root on fewer core-sets, cut to 3 GB | Not built. At 768 dimensions and k = 50,000 it holds under three candidates and eleven rows a pick |
| **The root runs the mergers, a few at a time** | Built, for plain jobs. The k picks are the plain job's, bit for bit |
| **The root scores all points, in pieces** | Built, for groups and targets, whose first round is spent |

Both trade a machine's time for the round. For the main job, one machine would pull 7.5 GB and do the mergers' work. That has not been run. The largest on a cluster had [6.4M rows](cost-of-the-fixes.md).
A fourth round would be far quicker, and is against the design.

In process on four cores of a busy box, one run each. Before is f00d4ff, and after is 97b1013.

| job | picks, before and after | value | root, stated GB | CPU s |
|---|---|---|---|---|
| 800,000 x 384, two groups, k = 4,000, least 5 | **2,053; 3,996** | 502,605; 528,527 | 1.4; 1.4 | 31; 28 |
| the same rows, half of them candidates | **1,055; 3,981** | 502,707; 549,145 | 2.3; 2.3 | 34; 30 |
| 2.5M x 64, k = 50,000, where greedy stops at 25,000 with 1,697,722 | 25,271; 25,275 | 1,697,121; 1,695,889 | 5.7; 3.0 | 186; 148 |
| a long tail of 6.4M x 64, k = 50,000, least 10 | 15,547; 15,267 | 5,084,134; 5,083,762 | 4.7; 3.0 | 179; 155 |
| a long tail of 800,000 x 384, k = 25,000, least 1 | 24,250; 23,739 | 605,996; 605,276 | 4.4; 3.0 | 114; 110 |

At 1.2M x 768 and k = 20,000 the root that runs the mergers, on eight threads, was stated at 3.0 GB and took 1.9.

So a plain job that the large root could hold loses up to 0.016 of the gap, as the tree does against one machine. `python -m experiments.least_gain` compares with exact greedy on
30,000 rows. The gap closed is 0.97 or more if k is a quarter above the stop, and 0.93 at worst if it is many times as much, as the picks were chosen for all k.
On 1M rows with k = 50,000, against reference greedy stopping at 500, 5,000 and 25,000, the lengths were 0.95, 1.10 and 1.01, and the gaps closed 0.92, 1.00 and 1.00 (at f00d4ff).

## Near copies

1.5M rows in 150,000 piles, with `coverage` and k = 200,000, showed a fault of the tree that the large root had hidden: 8,657 rows had no pick, while 56,094 picks gained nothing.
A pile of m copies has m squared edges. A merger whose graph overflowed halved all its rows, and a lone row that goes takes its pick with it.

| change | rows left uncovered |
|---|---|
| under a threshold, halve only the rows with most edges | 8,657 to 0 here |
| each share reports some uncovered rows, and those that gain enough from each other take the freed places | 44 to 0 in 900,000 copies, and 47 to 0 on a long tail of 200,000 |

The second needs the second scoring, so a job without a least gain may still miss those few.

**Tried and dropped:** judging finalists by their gains above the least. It favours a list for its order, and the picks were no longer the plain job's. So a leaf's set can win by a few rows with a longer list, 12% longer in one job.

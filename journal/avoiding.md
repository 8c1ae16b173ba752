# Keeping picks away from an evaluation set

Since 0.6.0 every leaf checks every candidate, which is the first option below. Mending failed picks broke the promise of half of greedy: see
[the bug](bugs/avoid-hides-best-candidates.md). Of the savings below, only that of the census remains.

## The problem

Covering an evaluation set seeks out its near copies: 7 of the tutorial's 100 picks had a cosine of 0.95 or more to one of its rows. The check has to be exact, leave k picks if k rows
qualify, add no round, and at most double the job's time with 100,000 rows to avoid. Times here are of the benchmark corpus, with 100,000 rows to avoid and k = 1,000, on a busy machine.

## Who checks

| option | cost | |
|---|---|---|
| every share checks every row, and the job goes on as one with `--candidates` | 46 to 64 CPU s at 4M x 64, where the plain job takes 25 | The simplest. But it follows n, and such a job has no mergers. Kept for jobs that one task takes whole: 1.1 to 1.4 times as long at 200,000 and 1M rows |
| the same, with cells to skip pairs | not built | At 0.95 the radius is 2.5 standard deviations of a projection in 64 dimensions. By a rough count three quarters of the cells stay on data with no clusters |
| the root checks its picks | next to nothing; not built | Each failure needs greedy again, and a root by region has no vectors of the demand |
| **each leaf checks what it would send** | 3 to 11 CPU s more at 4M x 64 | Built. Nothing that is barred leaves a leaf, so mergers, roots and finalists are unchanged |

A wrong guess: that picks fail as often as rows do. Picks are central, and so are near to many rows. At 0.8, 4% of the rows and 54% of the picks fail, and at 0.95, 0.005% and 1.2%.
So a plan to check every row once a quarter of the picks had failed, or every row in a failed pick's cell, would have been the first option again.

## What takes a failed pick's place

Gain over random picks. On the left, 2M x 64 at 0.8, against the last row. On the right, a target of 1,000 rows that is also avoided, where each has 100 near copies and 4 rows that pass, against a root that checks all.

| | corpus | leaves, CPU s | near copies |
|---|---|---|---|
| nothing | 0.986 | 10.5 | below random |
| any row that passes | 0.988 | 13.3 | 0.30 |
| **the nearest row that passes**: 4 neighbours are tried, then 32, 256, 2,048, and all | 1 | 18.2 | 0.997 |

On the corpus the search looked like a part to delete: other leaves send rivals for every place. But when the near copies are many, every leaf fills its list with them, and that is the case
the option is for. At 0.95 on the corpus it costs next to nothing.

A leaf judges whether hubs may hide by its picks after this mending, unless it has sent every row that passes.

## Quotas

Quotas depend on how many rows of each group qualify, and small groups travel whole, so no leaf has picks to check. The first version (231c8bf) had the census check every row and hand its marks to the
leaves. That was five times the job's time at 10M rows, the worst gap in the timings.

Now the census checks each group in each share until it has twice its part of the quota and 8 more, and counts the rest as candidates. Shares are uniform samples, so only a filter made from the placement
itself could mislead it, and the root then fails the job. The root picks among all rows, and a group picks again if one of its picks fails. CPU s at 3M x 32, with the gain against the first version:

| a group picks again among | 365 groups, 0.95 | 365 groups, 0.8 | 10 groups, 0.95 | 10 groups, 0.8 |
|---|---|---|---|---|
| (no rows to avoid) | 11 | 11 | 23 | 23 |
| 128 rows around the failed pick; all if under 16 pass, or the picks earn little | 11, 0.998 | 50, 1.000 | 29, 1.002 | 83, 1.000 |
| **up to 8,192, until 32 pass; all if it then has under 0.9 of its first value** | 14, 0.998 | 22, 0.978 | 31, 1.002 | 42, 0.978 |

Three picks always earn little, so the first rule checked nearly everything. The second compares with what the group had in hand, which also keeps half of greedy when a hub is barred and the next lies elsewhere.
Picking again among all rows not yet known to fail was not built: the search is chaotic, so with 100 picks a group some new one would fail most times.

## Smaller choices

- A target whose candidates one task could take used to have them all checked, for 2.1 to 2.8 times the CPU time at 1M rows. It now goes through the leaves if that check would pass 2 s: 0.8 to 1.9 times.
- The rows to avoid have a sweep of their own. In the one for given points they would also travel to every merger and scoring task.
- The threshold has no default, since what is a copy depends on the encoder. A filter that matches nothing is refused, as a typing error would otherwise let everything through.
- The plain job's time, at 0.95 and at 0.8: 1.2 and 1.4 times at 600,000 x 768; 1.4 and 1.6 at 2M x 64 with k = 10; 1.1 and 1.3 with k = 20,000.

# Leaner mergers, and a tree for 800 machines

## The problem

The main job on one box had to fall to 0.65 of 0.4.0's time. At k = 50,000 of 6.4M x 64 the mergers took 56 CPU s, as much as the leaves, and the root 2.0 s. At 1.6M x 768 they took
349 s beside the leaves' 60. With 10,000 partitions only 256 machines had a merger, and a leaf with 40 eligible rows ran a whole greedy that nobody used.

We kept the leaves' real core-sets, and replayed the later stages. *Gain* is over a random subset, on 100,000 or 200,000 fixed rows, as a share of 0.4.0's. Changes that should not matter move it
by 0.001. CPU seconds are from a full box, where equal runs differed by half. So we also counted *work*: seconds by a fixed price for each pair, visit and edge. Every figure is one run.
Long vectors are in [sketches.md](sketches.md).

One merger of the first job took 52,000 picks and 587,000 rows, of which a sixth were its own:

| step | s of 1.7 |
|---|---|
| unpacking and sorting the sample | 0.13 |
| the shortlist: cells, pairs and greedy | 0.58 |
| the shortlist's edges, and greedy on them | 0.65 |
| the check of its own rows | 0.21 |

## What was kept

| change | cost | gain: corpus; uneven spreads |
|---|---|---|
| The check reads a row's nearest offer from the graph, and rows are numbered leaf by leaf, so they need no sort | 56 to 44 CPU s; the check 0.21 to 0.05 s | 0.998; 1.001 |
| The shortlist is judged by the region's own rows, at 0.6 of the effort. They have 0.6 of the edges' gain | 44 to 38; 23 to 13 | -0.002; -0.002 |
| Two rows an offer in the check, not four | too little to see | +0.001 |
| A shortlist of 2.2 times the offers, not 1.5 | 12% more work | +0.005; +0.004 |
| The root ranks places 101 to 3,000 among its best 8,000 picks | a fifth of its work | the first 1,000 and 2,500 gain 4 and 5% more |

As it ended, with 0.7 of the effort:

| job | mergers' CPU s, before; after | gain |
|---|---|---|
| corpus, 6.4M x 64, k = 50,000 | 56; 37 | 0.998 |
| long tail, 800,000 x 384, k = 25,000 | 62; 34 | 0.999 |
| sheets, 1.5M x 64, k = 20,000 | 42; 23 | 0.999 |

On a quiet 32-core AMD EPYC with AVX2 only, three runs in turns, the mergers fell from 85 to 65 CPU s at 64 dimensions, and with sketches from 576 to 442 at 768. The root fell from 4.3 to 4.1, and from 22 to 17.
At 50M rows in 500 partitions the mergers fell from 234 to 179. **The whole jobs took 0.89 and 0.88 of 0.4.0's time, so the target is missed.**

**A near miss.** On three data sets the shortlist did as well with 0.3 of its effort, and we nearly kept that. Two others, in which every row is a candidate, then lost 0.016 and 0.009.

**And a miss.** The panel then showed `corpus1m-capacity` 0.015 below 0.4.0, where 0.01 is allowed. It has only 20 rows for each pick. We gave the savings back one at a time, in single runs:

| | gain, as the panel reports it |
|---|---|
| 0.4.0 | 1.038 |
| all the savings | 1.023 |
| the shortlist's full effort | 1.023 |
| four rows an offer in the check | 1.024 |
| the shortlist as it was, with visitors, and those four rows | 1.038 |

So few rows cannot judge a shortlist at any effort. A region's own rows now judge alone only if there are 64 for each of its picks, the number below which the search already takes more care.
That job's mergers took 25 CPU s so, beside 16.5 with the saving and 28 in 0.4.0, on a full box. Of the jobs timed above, those of 800,000 x 384 and 1.6M x 768 have 32 rows a pick, and lose this saving too.

**And another.** The last jobs of the panel showed `tail6m-k50000` at 0.981 of 0.4.0's gain, and a second long tail of that size at 0.983. We replayed the first from its leaves, once each, and judged on 200,000 rows:

| | mergers' CPU s | gain |
|---|---|---|
| as it was | 43 to 45 | 0.981 |
| no outdone edges dropped | 45 | 0.983 |
| four rows an offer in the check | 41 | 0.982 |
| own rows, at 1.1 of the effort; with a shortlist of 3.2 times the offers | 43; 45 | 0.982; 0.985 |
| visitors too, at 0.7 and 1.5 times | 46 | 0.986 |
| visitors too, at 0.5 and 2.2 times | 48 | 0.991 |
| visitors too, at 0.7 and 2.2 times | 49 | 0.994 |
| **as in 0.4.0** | 53 | 0.999 |

No effort makes up for the visitors, probably because a small topic has no cell of its own and lies across regions.
**Wrong guess:** that adding the visitors could only help other data. We took the last line but one, and `folded-filter` and `sheets-k20000` fell from 0.990 and 0.994 to 0.987.
With 0.4.0's shortlist they have 0.993 and 0.995. So the second, third and fourth savings of the first table are all given back, for about a fifth more of the mergers' CPU time.

## What failed

**Visits by the ceiling.** A row visits the regions within a fixed margin of its own. We tried the rule that cells use, under which a row that is nearly served stays at home. Within one merger it looked
good: half of the visits kept 0.89 to 0.997 of the edges' gain, against 0.85 to 0.96. The job did not care. With as many visits the gain rose by 0.0005, and with 0.7 and 0.54 of them it fell by 0.007 and 0.013.
**Wrong guess:** that an edge is worth its gain. The edges that the rule adds probably go to rows with high ceilings, which have many.

| change, alone | saves | gain |
|---|---|---|
| edge recall 0.75, not 0.85 | 13 to 17% of the mergers' work | -0.002 to -0.009 |
| 1.2 offers a place, not 1.5 | 7% | 0 to -0.001; not tried on uneven demand, so not kept |
| faint edges dropped from 64 rows a pick, not 128 | the root: 1.9 to 1.5 s | -0.001; -0.005 |
| the same, with each offer's largest edge left out of the mean | the same | -0.003 |
| the first 10 and 100 also from the best 8,000 | 0.05 s | those heads lose 7 and 5% |
| coarser shelves in the root's greedy | nothing | |
| the root's rows numbered by region (simulated) | its greedy: 0.87 to 0.59 s | the same picks; no cheap numbering was found |

A hundredth of the job's time now costs about 0.001 of the gain, however it is taken.

## The root

It takes 1.5 to 1.7 s on one core, and 1.1 to 1.2 on two, against a target of 1. On two: greedy on 21M edges 0.42, ranking 0.32, the check 0.16, widening the edges 0.11.
Memory could deliver the edges three times over in 0.04 s, so greedy is ten times from its roofline. A loop on the wire's own 3 bytes an edge, with a byte of state for each row, might get
most of that. It was built later: see [quicker-root.md](quicker-root.md). A root with 400,000 rows and k = 100 takes 1.2 to 1.5 CPU s, of which the races' products are a third.

## Ten thousand partitions

The plan cannot know the machines, but partitions stand in for them: a region for every twelve, up to 768.

| one real leaf, with its report copied 10,000 times | |
|---|---|
| a leaf with 40 eligible rows | 0.16 ms |
| planning after such leaves | 17 ms |
| a report of the main job | 1.6 KB |

A leaf cannot see the total, so it makes no core-set when its own count is four standard deviations below its part of what a root takes. With 10,000 leaves that part is 100 rows, or 17 at 768 dimensions, and
so strict a rule would spare few. There we let the leaves err in a window of sizes just past the root's, and run again. Letting each merger make the missing core-sets itself would need no second run, but a third form of input.
Reports keep their exact counts for each region, because every task checks its intake against them.

# Routing by region

Figures are gap closed, from one seed each. Those in the first three sections come from throwaway scripts;
`experiments/root_demand.py`, in release 0.1.0, repeats the main comparisons on the benchmark corpus. Times are CPU seconds on a shared,
overloaded Xeon, so compare them only within a table.

## Borders cost far more than we guessed

The first idea was that regions need no root: merge their lists by gain. With 16 to 32 regions, a third of the points have
their greedy pick in another region, and 78% on structureless data.

| exact greedy in each region, lists merged by gain | mixture, 150,000, k = 3,000 | uniform, 64-d | text, 200,000, k = 1,000 |
|---|---|---|---|
| plain | 0.84 | 0.24 | 0.89 |
| phantom cover: random picks from outside the region cover first | 0.87 | 0.37 | 0.91 |
| border points in a second region too (2x the bytes) | 0.85 | 0.26 | |
| both | 0.90 | 0.46 | |
| border points in two more regions (3x) | 0.87 | 0.30 | |

Moving picks to their cells' medoids afterwards added at most 0.01, and exactly nothing to greedy on text.

## The regions find the right picks; the root lacks demand

The same text, 32 regions. The pool is the regions' best picks by gain.

| root judges on | pool of 2k | 4k | 8k |
|---|---|---|---|
| every point (a ceiling) | 0.966 | 0.987 | 0.993 |
| 16k groups | 0.942 | 0.956 | |
| 8k groups | 0.931 | 0.942 | 0.945 |
| 4k groups | 0.916 | 0.920 | |

So picks and groups were separated: few picks, which need their stored vectors, and as many groups as the root can take.
At 16 groups a pick, groups formed around the region's picks gave 0.956, around random points 0.926, and one step of k-means
added 0.006 and 0.02 to 0.03. Swaps at the root add 0.01. A plain sample of 20 points a pick gave 0.92.

## Making groups tell the truth

| idea | result | kept |
|---|---|---|
| Soft maximum over picks, by the group's variance | +0.001 at best, -0.11 at worst | no |
| Correct each pick by its true regional gain less the modelled one | cosine -0.03; coverage +0.01 to +0.08 | no: greedy would need signed bonuses |
| Put at each pick what it gives its points beyond what it gives their groups | cosine 0; narrow rbf +0.02; coverage -0.02 to +0.04 | yes: it also keeps planted clusters visible |
| Coverage: one real member for each group | text 0.87, the same as mean and variance with a hard threshold | no |
| Coverage: a ramp in place of the threshold | text 0.87 to 0.91, mixture 0.89 to 0.96 | yes |
| Scatter each group over 16 points at 0.7 of its radius | median of 15 jobs 0.966 to 0.985 | yes, where the root has room |
| The same, towards neighbouring groups | 0.93 to 0.95 | no |
| A damped greedy in mergers, so that the pool holds rivals | -0.02 to +0.002 | no |

**A wrong turn.** At first every shortfall over a tenth was put back. On six uniform dimensions under coverage that closed 0.87 of the
gap, and putting nothing back closed 1.00: the shortfall was only noise at the groups' edges, and it tied the root to the mergers'
choices. But with nothing put back, heavy-tailed data fell from 0.95 to 0.57. Putting back only what exceeds twice the groups' view
gives 1.00 and 0.95, and costs up to 0.015 on text and the corpus.

**A bug that this uncovered.** Points already served by given points were lumped into the groups of far picks, and a test lost a
cluster. They are now left out, which also raised the gain of 500 picks after 2,000 given from 0.87 to 0.90 of one task's.

Under coverage the plain lists beat the root on some data (mixture 0.98 against 0.96) and lose badly on other (0.53 against
0.95 for a small k). Scoring both would double the scoring pass, and was not built.

None of this rescues data without clusters. On 16 uniform dimensions the pool holds 0.94 to 0.95 of the gap and the root finds
0.6 to 0.7, and under 0.5 for coverage. There, what a pick gains is the luck of its own neighbours, which no summary keeps.

## The main job's own quality

The benchmark corpus, 20M points, k = 50,000, a million groups; the gap is about 1.2M. Values are from a tenth of the points.

| mergers offer | their effort | root's pool | value | leaves and mergers, CPU s | root, CPU s |
|---|---|---|---|---|---|
| 6k | 0.25 | 4k | 13,904,600 | 252 | 9 |
| 12k | 0.25 | 4k | 13,931,100 | 276 | 10 |
| 12k | 0.25 | 8k | 13,946,300 | 276 | 14 |
| 12k | 0.5 | 8k | 13,956,900 | 325 | 12 |
| 12k | 0.99 | 8k | 13,962,100 | 475 | 12 |
| 20k | 0.25 | 8k | 13,960,800 | 291 | 12 |
| 20k | 0.5 | 6k | 13,965,000 | 367 | 10 |
| **20k** | **0.5** | **8k** | **13,971,000** | 367 | 11 |

There is no exact greedy at this size. On a tenth of the space, with the same proportions, a pool of 8k reached 0.98 of what one
task got from all the points.

For a while the mergers offered 6k, since a pool of 4k seemed to need no more, and the smaller stand-ins for this job
did not show the loss. The real job did. Tune on the real proportions.

## Region against hash

Corpus, 6.4M points in 32 partitions, k = 50,000, commit ef7e06e (a pool of 4k then; random is 4,097,000).

| | value | leaf + merge + root, CPU s | root alone | MB to mergers | MB to the root |
|---|---|---|---|---|---|
| region | 4,429,161 | 85 | 9 | 1,714 | 131 |
| hash | 4,430,088 | 161 | 29 | 558 | 383 |

On the quality suite region wins by 0.05 to 0.10 in the median, and hash breaks the promise on planted instances. At 1,000
partitions hash also needs mergers of 1.8M picks. Region is the default, and its price is that every vector crosses the network.

## Leaves

- **When to sum up.** At 16 points a pick, summing up to 2k picks took more time than routing, so shares of up to 64 k go whole.
- **How.** Against sending everything (4M points, k = 1,000), greedy at a quarter effort gave 1.00 to 1.01. K-means with medoids
  cost half as much and gave 0.78 to 0.90. Greedy on an eighth of the share gave 0.85, and 0.95 once picks could move to their
  group's most central point. That is used only where the leaves together still search 8M points.
- **A bug.** Leaves with many points for each pick summed up planted stars that they could not see: 0.25 of the optimum at
  2.4M points in 200 partitions. A leaf now keeps its whole share when its own picks are guesses, and those cases reach 1.00.
- **Thinning the shuffle** to a third, keeping central points and weighting the rest, cut the mergers' time and bytes by two
  thirds and lost 0.006 to 0.04, by the number of cells. Not kept: the loss would be largest for a large k.
- **No removal of duplicates.** An overfull cell is split by leaves, and regions get the root's room by loss as well as by
  rows, which also handles near copies and weights.

## Small stars

`hub-13` at k = 5,000 first reached 0.48. Of its 12 spokes, 1.6 on average share the hub's region, and that hardly depends on the
number of regions (2.2 with 20). The rest of the loss was the merger's search: it found 59% of the hubs with two spokes among
129,000 points at a quarter effort, and 97% at full effort; among 780,000, only 44% at full effort. So under coverage mergers are
smaller and search harder, which gave 0.63. Sending each point to two regions would give 69% of the hubs two spokes instead of 46%,
for twice the bytes.

## The first picks of a long list

Under coverage, two held-out jobs on curved sheets closed only 0.86. We suspected the groups, but the root did no better with 300,000
real points (0.94 either way, on another seed of that generator). The pool was at fault: a merger asked for 2,700 picks makes the
first 30, the only ones that matter, on a small sample. Under coverage the first picks, twice the region's due, now get a search of
their own, which gave 0.997, for up to half as much time again in the mergers. The two jobs now close 0.94 and 0.91,
but the sheets are no longer held out for coverage.

## Bytes

The root pulled 343 MB and peaked at 891 MB above that. Means now travel as int8 when the rounding is under 2% of the groups'
variance, and vectors are encoded from the pieces in which they arrive: 131 MB and 563 MB, for the same value to four digits.

# Five misses of algorithm 3

Each was traced by changing one thing at a time. Figures are from one seed unless said, and CPU seconds from a shared box.

## Swaps that lost picks

On a target of 6,000 rows, each with one candidate that covers it, the value fell from 1.000 to 0.875 of the best. The root had every such candidate, and its greedy
picked them all. Then the graph for swaps, which stops at 85% of the edges that leave a cell, missed the one edge of 645 picks, and they were swapped away. Before the
cheaper search that graph had compared all pairs, by luck of its size.

| | share |
|---|---|
| more pairs in the leaves, and for the check's candidates (**wrong guess**) | 0.89 |
| **each row also visits the cell of its nearest pick** | 0.997 to 1.000 |

Three siblings, with k up to 20,000 and each objective, reach 0.96 to 0.98. Their leaves lose up to an eighth of such candidates to the same cells.

## `rbf` with uneven lengths

Two new generators, of 560,000 x 256 with log-normal lengths, k = 1,000. Gain as a share of 0.2.0's:

| | rectified | plain |
|---|---|---|
| before | 0.979 | 0.988 |
| rows visit regions by a ratio of distances, not a difference | 0.977 | 0.995 |
| by the leaf's picks, not the frame's centres | 0.989 | 0.994 |
| offers shared out by picks alone | 0.981 | 0.989 |
| every region, for twice the mergers' time | 0.992 | |
| centres stretched by their nearer rows only | 0.986 | 0.999 |
| **centres not stretched** | 0.994 | 1.003 |

A frame's centres are moved out to where their rows lie, which suits unit vectors. But a long row's best pick is a short vector, so it was sent to regions that hold none.
The frame's view of vectors as stored now has plain means. Mergers take a quarter less time there. Three other jobs under `rbf` moved by -0.002 to +0.004.

## `sheets-coverage`

Gap closed, from 0.945:

| | |
|---|---|
| two rounds | 0.920 |
| every region; six passes of swaps | 0.947; 0.946 |
| three times the pool; or the mergers' pairs | 0.949; 0.949 |
| five times the candidates | 0.951 |
| **twice the sampled rows** (three seeds); every row, for four times the mergers' time | 0.954; 0.961 |

A row that is not covered tells nothing, so `coverage` now samples twice the rows, up to 2 million.

## A threshold at which no pick covers another row

On 800,000 x 384 at 0.8, every row is a candidate and travels as float32. A merger searched the same pairs for its shortlist and again for hubs, and now does so once:
in 4 partitions the job fell from 142 to 112 CPU s. That is still 4.6 times the plain job, where the aim is 3. In 16 partitions it was 2.9 before the change.

With shares of 200,000 the leaves have no room to route such rows, so each of 16 mergers reads, routes and sifts them all. That is 85% of its time. Larger mergers do not fit in 3 GB.
Not tried: sending the rows as stored, which for float16 would halve them and let the leaves route.

## `corpus1m-capacity`

With 20 rows for each pick it closes 0.941 of the gap, and the borders are the cause. Visits to 1.6 times as many regions give 0.951. Twice the mergers' pairs, a pool
of 5 k and ceilings at a depth of 3.5 each give 0.003 or less. More visits mean more traffic for every job of that many regions, which we did not time.

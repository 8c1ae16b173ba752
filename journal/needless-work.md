# Work that nobody needed

*These changes were [shelved](shelved-work.md) at first. The check, the gauge and the axes came in with [tighter screens](tighter-screens.md).*

The main job on one box stood at 0.97 of 0.4.0's time at 64 dimensions, where 0.65 was wanted, and its root took 11 CPU s at 768. We saved real tasks' inputs and profiled each by call, with every search's shape.
**That found four pieces of needless work, and nothing for the narrow job, which still misses its target.** Times are CPU seconds on a very busy Xeon, one run each. *Gain* is over a random subset, as a share of the unchanged job's.

| k = 50,000 | a leaf | a merger | the root | scoring a partition |
|---|---|---|---|---|
| 6.4M x 64, AVX2 | 3.0: picking 1.6, routing 0.8, ceilings 0.4 | 2.6: finding cells 1.0, pairs 0.9 | 2.1: ranking 0.9, the check 0.5 | 7.4: products 0.70 of it |
| 1.6M x 768, VNNI | | 4.7: pairs 2.3, the sketch 0.8 | 8.6: ranking 2.9, the check 2.7, contenders 1.2 | 15: products 0.61 of it |
| one of 10,000 partitions at 768, VNNI | 2.7: picking 1.4, narrowing 0.7 | | | |

Scoring alone is over half of 0.4.0's narrow job. We went through the exact bounds again on paper. A neighbour that a leaf knows is no proof about the other picks. A tile's centre as one more axis would save
about 3 of 32 dimensions at 64, and a fifth at 768, before the cost of making the tiles. That agrees with the [earlier simulations](exact-scoring.md#fewer-products-which-we-did-not-find), so it was not built.

## Kept: the root's check starts from the edges

The check searched the picks for every offer, and then rescued 1 to 15 of 50,000. But an offer that lost did so to picks that share its rows. The owners of its first twelve rows settle nine offers in ten, and only the others are searched for.

| | the check: before; after | rescued | judges' mean squared distance |
|---|---|---|---|
| corpus, 1.6M x 768 | 2.55; 0.84 | 15; 1 | 0.71614; 0.71614 |
| long tail, 400,000 x 768 | 0.88; 0.22 | 135; 1 | 0.52615; 0.52588 |
| `Modalities`, 400,000 x 512 | 0.47; 0.20 | 8; 0 | 0.36590; 0.36591 |
| corpus, 6.4M x 64 | 0.28; 0.16 | 1; 13 | 0.60971; 0.60970 |
| `Taxonomy`, 1.5M x 64 | 0.15; 0.09 | 4; 2 | 0.40419; 0.40419 |

These are with AMX. Listing the owners adds about 0.1 s at k = 50,000, so at 64 dimensions only AVX2 gains. The long tail's rescues had been false alarms.

## Kept: no coin toss for the gauge

Leaves send 32 candidates a pick, which at 1.6M rows is exactly the mean partition. So about half of the leaves had some 400 rows too many. They ran the full search to drop those, not the
[cheap gauge](the-last-savings.md), and the stage waited for them. A leaf that sends nine tenths of its rows is now gauged too. It sends its best quarter, and then rows as they come.

| corpus, k = 12,500 of 400,000 x 768 in two partitions | counted work of leaves; mergers | gain |
|---|---|---|
| before | 25.6; 53.0 | 1 |
| both leaves gauged | 19.5; 54.4 | 0.998 |
| and with a third of the pairs, where the gauge is on few axes | 15.8; 54.3 | 0.996 |

At that line, leaves that sent 0.91 of 1.1M x 64 kept 1.001 of the gain on the corpus and 0.997 on a long tail, and saved a ninth of their work. A line at 0.97 would end the coin toss as well, and spend less.
## Kept: axes from the rows' moments

Each merger of long vectors multiplied its sample twice a round in float64. The moments of 2,048 codes are exact in float32, and are made once. The axes of one merger fell from 0.20 to 0.10 s, of 1.5.

## Kept: a grid for each narrow cone

Rows of two models or two media lie in two narrow cones. Scoring's grid held nine rows in ten, so it spanned the gap and saw into neither. The crowds around single picks were too small to move.
Now a lump of a quarter of the rows gets the grid, and the others wait for the next.

| 50,000 x 10,000 x 256, AVX2; cones with 0.8 and 0.2 of the rows | width 0.1 | 0.2 | 0.5 | 1 | one cone |
|---|---|---|---|---|---|
| before | 34.9 | 23.0 | 4.1 | 2.8 | 2.3 |
| after | 4.3 | 2.2 | 4.0 | 2.6 | 2.6 |

Every bit stayed. On the corpus, two runs in turn gave 0.95 to 1.03 of the time.

## Failed

**In the root.** Gains of the list's first 10, 100, 1,000 and 2,500, at 768 dimensions, over three seeds:

| ranking | s | gains |
|---|---|---|
| as it is | 2.7 | |
| on 192 axes, with a quarter of the rows | 1.1 | 0.94, 0.98, 0.94, 0.99 |
| the first 100 from the best 8,000, and half the effort after | 1.8 | 0.89, 0.95, 0.97, 0.98 |
| a race for the first 100, and a rough search for what the head serves | 2.6 | 1.01, 1.01, 1.00, 0.99 |

Shorter lists of candidates with less effort did as well at 64 dimensions, and lost 0.03 to 0.05 of the first 1,000 at 768. Two contenders share 0.6 of their picks, but searching those once saved only about 0.1 s at 768, and nothing at 64.

**Wrong guess:** that greedy overfits its 64 rows a pick, so that a softer rule would win gain to spend. Taking only 0.8 or 0.6 of each gain gave 0.997 and 0.993. Gains to the power 0.6 and 1.4 gave 0.994 and 0.990.

**For k = 1,000 of 1M x 384,** which has to fall from 33 s to 23. With VNNI, the leaves take 14 s, the mergers 12 and scoring 4.

| change | leaves; mergers | gain: corpus | on other data |
|---|---|---|---|
| half the leaves' pairs | 9.8; 11.9 | 0.972 | |
| 400 sampled rows a pick, not 800 | 11; 7 | 0.997 | with 434: 0.993 (long tail, 384), 0.996 (`Taxonomy`, 256) |
| that, and candidates near the means of rough picks' rows | 10.4; 7.7 | 0.91 | 0.94 at 64 dimensions |
| that sample, and a leaf in two steps that keeps a quarter, with three times the edges for each pair | 10.5; 7.8 | 1.009 | at 64 dimensions, 1.003 and 1.007 of the smaller sample's |

**Wrong guess:** that with 200 rows a pick, a mean tells more than a dozen edges. The last row is the lead to follow: about 25 s with no loss. An edge is counted as 48 pairs at any width, which is too many for long codes.
It would change most jobs with a middling k, and was tried on three only, so it is not in.

A loop for scoring a small k stays unbuilt. At 64 dimensions it would save 0.04 s of the 0.28 that a partition's leaf and scoring take, for 100 lines of C++.

# Tables in place of products

Scoring is over half of the main job on one box, and two thirds of it at 2B rows. With AVX2, 0.69 of a pass is products at the CPU's peak rate, so only cheaper products could bring it to 0.64 of 0.4.0's time.
**This design did not, and is out.** The commit "Try tables in place of products for short codes on AVX2" has it.

## The idea

For any q, (x - s)² / 2 ≥ x² / 3 - q x + (s² - 3 (s - q)²) / 2. Give each number s of a pick one of four values of q. Four numbers are then one byte, which names a row of a table with -q·x for a tile's 64 points.
Adding that row takes 2 vector instructions, where multiplying takes 16. The bound stays exact. The first 16 numbers are multiplied, and up to 48 are looked up.

Earlier arithmetic had ruled out tables that `pshufb` reads, which take 4 bits for two instructions. A table in memory takes 8 bits for one.

Simulated on the corpus at 64 dimensions, with real picks and the reaches at rank 20,000:

| multiplied | looked up | rows of tables | pairs that pass, %: a middle eighth of the points; the farthest |
|---|---|---|---|
| 32 | | | 0.83; 7.7 |
| 40 | | | 0.15; 1.8 |
| 24 | 40, by their signs | 5 | 0.50; 4.9 |
| 16 | 48, in two bits | 12 | 0.28; 2.2 |
| 8 | 56 | 14 | 0.95; 6.3 |
| none | 64 | 16 | 5.5; 22 |

So 16 numbers and 12 rows rule out as much as 39 numbers, in about 100 vector instructions for 170. We expected 0.75 of the pass.

## What it gave

CPU seconds for 200,000 points and 50,000 picks. On the Xeon every gain and nearest pick was compared, and kept its bits.

| | products | tables |
|---|---|---|
| a busy Xeon, both at once on one core, against 0.4.0: corpus | 5.79 | 5.33 |
| long tail | 4.86 | 4.71 |
| a Zen 3 with all 32 threads busy, random picks, three runs in turn | 6.40, 6.52, 6.49 | 6.78, 7.03, 6.67 |
| the same, with 24 numbers multiplied | 6.63, 6.65, 6.14 | 6.68, 6.75, 6.06 |
| with 8 | 6.55, 6.55, 6.48 | 7.19, 7.62, 7.11 |

**Wrong guess:** that vector arithmetic is all that counts. With loads and addresses a pick takes about 190 instructions for 270, and the Xeon's profile was nearly flat over them. The third of the pairs whose points are near a pick
need few numbers anyway, and gain nothing. We have no profile of the Zen. Its two threads hold 384 KB of tables in a cache of 512, and every row passes through the first cache, which may be enough to explain it.

## Left on paper

| design | why not |
|---|---|
| The tables with VNNI | 38 instructions for 44, before any load |
| The tables at 768 dimensions | They need some 37 rows, or 600 KB, and a byte is too coarse for that sum |
| Tables of two numbers, which fit the first cache | As many loads as the products that they replace |
| Sorting the points by 8 signs, so that a batch shares one row for free | 3 numbers of 39, or a twentieth of the pass |

## The old loop's numbers are at their best

With AVX2, all at once on one core. Counting a miss as 2 and 3.5 times as dear took 1.01 and 1.03 of the time on the corpus, and 1.03 and 1.08 on a long tail. Clipping at 2.8 and 3.2 deviations took 1.01 and 1.02.

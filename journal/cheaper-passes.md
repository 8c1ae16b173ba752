# Cheaper passes over every row

## The problem

On real machines with only AVX2, a partition of 200,000 x 768 cost 22.6 CPU s to score for k = 50,000. For k = 1,000 it cost 3.0, and 1.8 to look for challengers.
[The last kernel work](one-pass.md) had gained nothing on such machines. So the aim was fewer products, with the same bits from scoring.

**The pass for challengers now takes 0.6 to 0.8 of its time. Scoring takes 0.76 to 0.95 for up to 100 picks, and 0.90 to 0.99 for 1,000. For 50,000 it gains 1 to 3%, and we found no exact design with clearly fewer products.**

Unless a figure names the EPYC, it is from an overloaded Xeon with the kernel capped. Both builds ran at once on one core, where a ratio repeats within about 1%.

## Fewer products for a large k

| a pass for k = 50,000 | first level | going on, and listing | projecting | the first 256 picks | sifting | float64 |
|---|---|---|---|---|---|---|
| AVX2 | 60% | 15% | 9% | 4% | 3% | 3% |
| VNNI | 54% | 14% | 9% | 4% | 3% | 4% |

From rank 16,384 on, AVX2 takes every pair to 121 to 128 dimensions, and 3.5% go on, at 28 cycles each. The first level runs [near the rate of its bare loop](one-pass.md#what-stands-in-the-way).

The bound gives away the product of the two remainders' lengths. Eigenvalues fall about as 1 / i, so that slack falls with the logarithm of the width: **0.035 of a cosine is worth a sixth of the dimensions.**
Whatever explains a share r of one side's remainder lowers the slack only by the root of 1 - r, which is why every kind of grouping gains so little.

`experiments/fewer_products.py` simulates designs on real picks, with the reaches at rank 24,000. The figures are dimensions for each pair, with the misses and the rounding.

| | corpus | long tail |
|---|---|---|
| as built: a miss costs 850 dimensions | 143 | 94 |
| a miss costs 450; 250 | 130; 116 | 84; 75 |
| each pair stops alone, for free: a limit | 65 | 33 |
| axes from 2; 4; 12 times the sample, whose cost is not counted | 141; 140; 139 | 92; 92; 91 |
| half the rounding error; none | 135; 127 | 90; 86 |
| the remainders' lengths | 142 | 93 |
| a width for each of 8 classes of picks | 141 | 91 |
| a pick goes on with 16 points if several pass, and else pair by pair; with 8 | 141; 136 | 91; 86 |
| picks less the nearest of 256 means, whose products start each sum, with that table; of 1,024 | 140; 142 | 80; 91 |

Only a cheaper miss promised more than 5% on both, so that was built. These were worked out on paper:

| design | why not |
|---|---|
| A good first guess of each row's nearest pick | A gain needs the best of the *earlier* picks, which the pass already knows |
| Bounds for groups of picks or points: their mean on many axes, and each on few | A pair of near neighbours gains 1%, and a cluster of 50 about 15%. Finding the clusters takes that back |
| Tables that are read by plain loads, with points in the lanes (the "four Russians") | The same slack needs 600 bits of a pick. Tables for 64 points then fill the second cache, and the loads take as long as the products. With VNNI they lose |
| Tables by `vpshufb`, with the best number of bits for each axis | 8% of the first level |
| Three fields in a lane of `vpmaddwd` | 1.33 times the products, at 4 or 5 bits, whose error is a third of the slack |
| A larger box for the narrow codes | The 16-bit sums allow a step that is only 14% finer, for 1% |
| For k = 1,000: a prefix of the plain code; main axes of half of the coordinates | 0.81; 0.7 of the products. But only the stages can stop early, and their second pass over the rows costs about as much |

### The cheaper miss

A listed pair went on by 128 dimensions at once, against the bar of the *last* level, whose rounding error is twice as large. Now its first round has 64 (96 with VNNI), and each round has its own bar.
Addresses are computed in vectors, from a copy of the tile's rows. AVX2 adds up eight pairs' sums by packing them, and its table of permutations shrank from 8 KB to 2, since it was missing the first cache.

| time with it / without, k = 50,000 | corpus, 768 | long tail, 768 | text, 384 | corpus, 64 |
|---|---|---|---|---|
| AVX2: the rounds, bars and addresses alone | 1.00 | | | |
| AVX2: all | 0.98 | 0.99 | 0.97 | 0.98 |
| VNNI; with Winograd's product; AMX | 0.99; 0.99; 0.99 | | | 1.00 |

**Wrong guess:** 7 to 10%, from counting instructions. The first round halved, but its fixed part did not, and more pairs need a second.
Other lengths of the rounds, other costs of a miss or of projecting, and three times the sample for the axes were within 1%. Runs of a quarter the length took 4% longer.

On a Zen 3 with all 32 cores busy, old and new took 26.0 and 26.0 s, then 25.8 and 23.5, and on the long tail 26.4 and 24.1. Each is a mean of four processes.
Variants that should be equal differed by up to a tenth there, so those runs show only that nothing got slower.

## Few picks

At k = 100 with AVX2, float64 was nearly half of the pass, the products 30% and encoding 18%.

| change | gain |
|---|---|
| Up to 14 picks, every pair is measured from one widened copy of the row, and no code is made | k = 1: 0.79. k = 10: 0.77, and 0.76 with VNNI. At k = 20 it would take 1.2 |
| A float16 pick is held as the upper word of its float64, so a shift or a mask replaces the conversion. An odd pair is measured alone. AVX2's sums no longer pass through memory between spans | timed together, k = 100: 0.94, and 0.95 with VNNI |
| The next pairs' picks and the next row are prefetched | k = 100 then took 0.88 with AMX and with Winograd's product. On the Zen 3, k = 1,000 took 2.54 s for 2.78 |
| A block of the panel meets 16 strips while it is in the first cache, in greedy's searches too | 0.985 at k = 1,000. On the Zen 3 it was lost in the noise |

With all of them, AVX2 takes 0.95 at k = 100 and 0.94 at 1,000 on the corpus, and 0.94 and 0.95 on text of 384 numbers. On that Zen 3, with all cores busy, k = 1,000 took 2.54 s for 2.71, k = 100 took 0.62 for 0.63, and k = 10 took 0.25 for 0.29. The variants of the new build averaged 2.62, 0.60 and 0.25.

**Wrong guess:** that the tile waits for the second cache, from which it read 64 bytes for eight products. It is bound by its instructions.
And holding its sums in place with assembly constraints made GCC spill more, for 5% more time.

At k = 1,000 the products are now three quarters of the pass, at about 90 G a second on a busy Zen 3, whose bare tile reaches 107 to 122.

## Challengers without codes

A leaf encoded each row, searched the centres on 128 of its numbers, and measured two of them on the code. The code cost half of the pass at k = 10, and the search three quarters at k = 1,000.

Now a row is hashed: each coordinate is added, with a sign, to two of 128 numbers. The two periods differ, since with one an axis could not be told from those that share its number.
The two centres that are found are measured on the stored row in float32. Where the route is safe from hubs and has 1,500 centres or more, 64 numbers are used.

| CPU s for 200,000 x 768 of the corpus: before, after | k = 10 | 100 | 1,000 |
|---|---|---|---|
| AVX2 | 0.53, 0.38 | 0.75, 0.62 | 1.39, 0.82 |
| VNNI | 0.45, 0.31 | 0.49, 0.36 | 0.82, 0.57 |

The gain over random, as a share of the old route's, on the corpus, real phrases and six generators of 384 numbers. Each had three placements, on 16 or 200 partitions.

| mean; median; worst of 24 | k = 10 | 100 | 1,000 |
|---|---|---|---|
| 128 numbers | **1.000; 1.000; 0.982** | **1.000; 1.000; 0.992** | 1.000; 1.000; 0.997 |
| 64 | 1.002; 1.000; 0.990 | 0.998; 0.999; 0.989 | **1.000; 1.000; 0.997** |

`python -m bench.hidden_stars 0 24` took the route 17 times, and its worst was 0.91, as before. Only its instances of 256 numbers are hashed. The panel was not run.

| also tried, by how near the rows that are sent lie to the centres | |
|---|---|
| Encoding only the rows whose hashed distance is within 1.35 of their centre's best | As good, but a quarter to two thirds of the rows pass, which costs more than measuring all |
| The centres' main 48 axes of 256 hashed numbers | As good as 128 random ones, and 32 nearly. Projecting takes back half of the saving at k = 1,000, and planted hubs have no main axes |

## In process

A thread that gives up the interpreter's lock for a NumPy call waits for it again, about 0.15 ms among 32 threads on the EPYC by our estimate. So a stage's time there follows its number of calls, and not their work.
Checking and hashing the rows took 98 chunks of 1.6M rows, and now one for each thread. Undoing the rotation of the centres was some 1,500 calls, and is now one, which also saves each leaf 0.04 s at k = 1,000.

Before those two changes, k = 1,000 of 1.6M rows took 5.4 to 5.7 s on 32 cores, of which the root took 2.0, the first answer 1.1, and 0.9 lay outside the stages. The aim is 4.75. **Those two changes were not timed on 32 cores.**

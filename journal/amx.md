# Scoring's roofline, and AMX

Scoring is four fifths of the CPU time of the main job at 2B rows, and that time had to fall to 0.64. **Without AMX, scoring reached only 0.94 to 0.96.** AMX takes 0.43 to 0.55 of that.
All times are CPU seconds on a busy Xeon (Emerald Rapids), for 200,000 float16 rows of the corpus. Nothing here ran on AMD.

## The roofline was nearer than it looked

A prototype had put the pass 3 times above its roofline, taking 330 G multiply-adds a second for VNNI. On the busy machine a loop of nothing but products gives 140 to 175, we think because the core's other
thread is in use. At that rate the dimensions that [the bound needs](exact-scoring.md#the-roofline) fill what the profile shows:

| share of a pass, k = 50,000 | products | checking and sifting pairs | float64 | projecting | the rest |
|---|---|---|---|---|---|
| 64 dimensions | 0.66 | 0.10 | 0.08 | 0.01 | 0.15 |
| 768 | 0.62 | 0.16 | 0.06 | 0.07 | 0.09 |

So 0.64 would need everything but the products to be free, or fewer products. These were worked out on paper for 768 dimensions, and not built:

| design | saves | why not |
|---|---|---|
| Centre each row on its nearest pick, with a table of all products between picks | 28% of the dimensions | It reads a byte from memory for each pair, 10 GB a partition. On AMD that takes longer than the products saved |
| Centre groups of picks, and start each sum from the centre's product | 15%, by the prototype's simulation | Groups break the rank order, and stale bars give half of it back |
| A bound that holds only with high probability, after a random rotation | nothing | At 1e-10 a pair it needs about 200 dimensions, which the main axes give for certain |

## What was built

| | 64: k = 100; 1,000; 50,000 | 768 |
|---|---|---|
| 0.4.0 | 0.118; 0.224; 2.99 | 0.80; 1.73; 15.6 |
| At the same time on its core: rows go on the grid in float32, with a bound on that rounding, and a listed pair is checked with one product, not a squared gap | 0.112; 0.210; 2.81 | 0.71; 1.70; 14.9 |
| That build at a quieter time, with VNNI | 0.083; 0.160; 2.23 | 0.61; 1.36; 12.5 |
| and beside it, with AMX | 0.078; 0.138; 1.23 | 0.67; 1.03; 5.4 |

The first two changes were timed only together. Up to k = 1,000 only the first acts. The second does nothing on AMD, whose narrow codes have 7 bits. Every gain and nearest pick kept its bits.

AMX is a switch inside the VNNI loops, and no fourth build, which would add a third to the time of compiling. It multiplies 16 picks by a tile of 64 points while the sums of the 16 before are compared.
Its rungs are 64 dimensions apart, so 64 dimensions have no narrow screen, and a miss counts as 2.5 times as many dimensions. That figure was not tuned.

Greedy's searches use it for each strip of 8 rows, with no overlap, from 128 dimensions on. At 384, `top` takes 0.42 of VNNI's time, `pairs` 0.49, and `near_groups` 0.69.

## What failed, and what is left

- Half of the samples in `pairs` at 64 dimensions fell on computing the rows' addresses, which GCC does in vectors. Scalar addresses changed nothing (0.172 s against 0.174): the samples were waiting for the products.
  A visit takes 28 ns, of which padded products are 21. Starting the codes on a cache line gained 7% in one run and none in another, and stays.
- Small k is the one place with much room. At k = 100 and 768 dimensions float64 is 45% of the pass and encoding 30%. Each of a row's five or six records widens the row again.
  A loop that takes one row at a time through the first picks gained 2 times in the prototype, for unweighted `cosine` with VNNI. For all objectives and kernels it is about 100 lines of C++, and was not built.
- Preparing the picks once for a machine would save 3 to 4%. The grid is fitted to the points, so it needs another rule for the grid. One pass over several partitions gives the same saving, since sums now add up in any order.

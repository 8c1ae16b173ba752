# Around the products

## The problem

The tree's tasks had to get faster with no subset changed. We saved the inputs of real leaves, mergers and roots, and then those of their native
calls, and replayed old and new in turn. The machine is a Zen 5 at 3.4 to 4.0 GHz, shared, with no hardware counters. So a ratio for one call is from the best of three or
five runs of each side, and one within 0.05 of 1 may be noise.

## Rooflines

Each limit comes from a small loop of only those instructions or loads, on the same core.

| loop | limit | before | after |
|---|---|---|---|
| all pairs, 64 numbers, VNNI | 0.14 ns a pair: 18 multiplies for 16 pairs, two a cycle | 0.19 to 0.20 | the same |
| the same with AVX2 | 0.35: 7 G multiply-adds a second, and the scaling | 0.42 to 0.45 | the same |
| 768 numbers, AVX2 | 3.4 to 4.1, by the clock | 4.6 | the same |
| a main leaf's graph: 460M pairs, 4.6M edges | 70 ms of products | 138 ms | about 130 |
| a merger's graph: 298M pairs, 9.2M visits, 7.1M edges | 55 ms of products | 250 ms | 160 to 170 |
| greedy at a root: 20.8M edges, each read 3.4 times or more, on 26 MB of rows | a random load takes 4.0 ns, or 1.2 if prefetched 256 ahead | 550 ms | 260 to 290 |
| greedy in a main leaf: 514,000 looks at 23 edges each | 0.8 ns an edge, or 10 ms | 115 ms | 35 |
| encoding 200,000 x 64 | 5 ms to read them | 18 ms | 12 |

So the products were near their limit already, and **a wide merger can only gain from fewer or narrower pairs**. The headroom was in greedy, and in NumPy.

## What each change gains alone

| change | effect |
|---|---|
| Greedy's shelves hold each candidate's run, and edges are prefetched 16 candidates ahead | with a loop that has no branch, 0.25 to 0.4 of a call with short runs; up to 1.2 with long ones |
| Greedy no longer drops dead edges, and prefetches rows 256 edges ahead, across candidates | 0.55 to 0.7 at a root. Nobody copies a graph any more |
| Four terms of a gain at once, added in order | 0.82 |
| The picking thread prefetches rows for writing, since other cores hold copies | 0.6 to 0.9 of a root's greedy on four threads; nothing on one |
| Swaps: the same prefetches, huge pages, and no branch in a row's list (not timed apart) | 0.50 at a root with 2M rows |
| The pair search finds each row's edge to itself. NumPy had made a site for every edge | some 50 of a main leaf's 610 ms |
| Coarse codes are packed and unpacked natively, on all threads and in place | 360 to 30 ms of a wide leaf's 2,600 |
| A pick that was sampled is not routed again | 190 ms of a wide leaf that sends all its rows |
| A site takes the cell of the point that it is | 20 ms of a main leaf |
| Near groups: plain stores, a home found from its strip, and visits sorted by cell | 0.87 with VNNI, 0.92 with AVX2; and the pair search need not sort, which was an eighth of it with small cells |
| Pairs are collected from many tiles at once, four bits at a time | 0.8 to 0.9 with small cells or many edges, else 0.97 to 1 |
| A strip is filled in one loop, not one for each row | 0.95 with VNNI, 0.98 with AVX2 |
| Visitors are prefetched 64 ahead, not 24; and so is where each site's pairs go | 0.95 with small cells; 0.8 to 0.87 with many edges |
| The next panel's rows are prefetched | 0.8 to 0.96 of a search by cells at 64 dimensions; 0.97 of all searches |
| Sixteen rows are encoded step by step, so that their roots and quotients overlap | 0.76 at 64 dimensions, nothing at 768 |
| The root sums the edges' steps out of place. NumPy had copied them under the interpreter's lock | 120 to 85 ms for 56M edges on four threads |
| Means read int8 codes as they are | no float32 copy; not timed apart |

## Whole tasks

One thread, 8ad1498 against f00d4ff, with equal outputs. The box was overloaded, so each figure is the median of six turns, with the worst in brackets.

| task | VNNI | AVX2 |
|---|---|---|
| a leaf of the main job | 0.74 (0.88) | 0.79 (1.16) |
| a leaf of 6.4M x 64, k = 100 | 0.61 (0.76) | 0.68 (0.79) |
| k = 2,500: a leaf | 0.73 (0.94) | 0.88 (1.16) |
| a merger | 0.65 (0.83) | 0.66 (0.87) |
| the root | 0.52 (0.67) | 0.57 (0.66) |
| k = 50,000: a merger | 0.76 (1.07) | 0.82 (0.92) |
| the root of 20M x 64, with 56M edges | 0.78 (1.01) | 0.81 (0.89) |
| 1.6M x 768, k = 50,000: a leaf | 0.72 (0.89) | 0.74 (0.89) |
| the same on four threads, in three turns | 0.53 (0.55) | |
| a merger; with AVX2 in three turns | 0.85 (1.00) | 1.01 (1.03) |

## What did not pay

| trial | effect |
|---|---|
| A bound on each gain by AVX-512's gather, and the exact sum only near the top shelf | no faster than plain loads |
| Prefetching a candidate's rows in a pass of their own | slower than none while the rows fit the cache, and a fifth behind the interleaved one when they do not |
| The four terms in GCC's own vectors | 0.93: it widens floats through the stack. Hence the intrinsics |
| Tiles compiled for exactly 64 numbers | 0.95, for twice the code |
| Codes that begin on a cache line | 0.95 to 1.07 |
| With AVX2, strips of five or six rows; whole spans unrolled; prefetching the panel | 0.96; 0.98; 1.05, in a loop that is 1.12 times its bare instructions |
| Near groups that find each home as the nearest site, or by a mask in the last pass | 0.98 to 1.05 |
| Prefetches in the counting sorts and the shelves | within the noise |
| Reading edges natively | 1.4 to 2 ns an edge against NumPy's 2.5, and one more loop |
| Gathering a leaf's output on several threads | 45 of 1,000 ms, only in a wide leaf with spare cores |

## Wrong guesses

- That dropping dead edges pays, as it [once did](kernel-speed.md#around-the-dot-products). Greedy looks at a candidate four or five times, mostly while its edges live.
- That prefetching rows does not. An [earlier trial](kernel-speed.md#the-loops-around-them) found nothing. It needs a lead of hundreds of loads: 64 gave half the gain of 256.
- That a visit waits for memory. It was 55 instructions of bookkeeping.
- That `x > 0 ? x : 0` has no branch. GCC made one, and the first new greedy was up to twice as slow as the old.

## A fault on the way

A new test passed `1` for a float. The binding then converts all arguments for the first overload, so float codes were rounded to int8, silently if their width
allowed. The one caller that did so has only int8 codes. Now a matrix keeps its type, and an output is never converted.

## What is left

A third of a root's greedy on four threads is the picking thread's. Keeping the 16 nearest of some hundred cells takes three times the products. Fresh memory can double a first run.

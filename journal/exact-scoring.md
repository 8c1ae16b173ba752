# Exact scoring

The last round compares every point with every pick: 200,000 x 50,000 pairs for each partition. No job can be faster than
that. The value must match float64 to 1e-9 and be the same bits on any CPU, and the same pass must give each pick's marginal
gain in rank order. Float32 BLAS meets none of this, and needs 12 s for the maxima alone at 64 dimensions. Current timings
are in [figures-before-0.7.0.md](figures-before-0.7.0.md#speed-of-the-scoring-pass); those here are from one core of a busy Xeon unless marked.

## Gains need records, not maxima

A point adds to a pick's gain whenever that pick is nearer than all before it. In random order that happens about ln k = 11
times. So the pass walks the picks in rank order, with a rising bar for each point. Integers rule out nearly all pairs, and
float64 decides the rest. The bar rises only between runs of picks, each a quarter as long as all before it, which keeps
the integer loop free of everything else.

## The bound

| screen | work after each dot product | error in a squared distance |
|---|---|---|
| a scale for each row, bound on the dot product (as in greedy's kernels) | convert, multiply, compare | grows with the vectors' lengths |
| **one grid for points and picks, bound on the distance** | read one sign | grows with the distance itself |

We built the second. One scale for all rows looks worse at first, since outliers must be clipped. But clipping both sides to
one box never moves two vectors apart, so it adds nothing to the bound. Nor do centring, rotating or projecting. Only
rounding does, and each row's rounding error is measured. All three objectives become one search for the nearest pick.

The result does not depend on the grid, so the grid may be chosen by any heuristic, and this loop needs no NumPy twin. The
tests compare it with plain float64. With the error terms removed, 51 of their 71 cases fail.

## Tight clusters

On one grid, every pair inside a tight cluster passes the screen. After 64, 256, 1,024, ... picks, the points that crowd
around one pick are moved to a finer grid of their own, with only the picks that the triangle inequality leaves. This
recurses. On overlapping data no point qualifies, and the cost is one look at each point. On near copies of 300 vectors the
pass takes 0.6 s instead of the usual 2.4.

The first rule moved a crowd only if that saved screening. A fuzzer that timed each case as well as checking it showed the
mistake: staying also costs float64 for every pair. Crowds that the screen cannot see into now always move, and copies of
earlier picks are dropped from their lists.

| 40,000 x 10,000 x 64, seconds | first rule | now |
|---|---|---|
| Gaussian, for comparison | 0.14 | 0.14 |
| near copies of 4 vectors | 0.51 | 0.21 |
| clusters inside clusters | 2.16 | 0.26 |
| one axis 500 times the others | 1.61 | 0.55 |
| spreads from 1 to 1e-6 around the same centres | 0.85 | 0.93 |
| `rbf`, lengths lognormal with sigma 1 | 0.27 | 0.38 |
| `rbf`, lengths lognormal with sigma 2 | 1.74 | 1.45 |

The last rows remain slow. Seen from a long vector, thousands of short picks are equally far to within the grid's step. A
scale for each row would serve that case, at a cost to all the others.

## Multiplying less

VNNI does exactly four times the multiplications of float32. A loop of nothing else needs 1.6 to 1.7 s for a partition at 64
dimensions, and the whole pass took 1.8 to 2.0. So the only way on is to multiply less. `experiments/scoring_bounds.py` simulates
each exact bound with real picks and the bars that hold at each rank. Random picks mislead: they leave points farther away.

| share of the full screen that is left, benchmark corpus | 64 dimensions | 768 |
|---|---|---|
| cells of 4, 16 or 64 picks, by angles, with no overhead counted | 0.81, 0.88, 0.92 | 1.05, 1.03, 1.01 |
| the first main axes, as many for all points | 0.76 | 0.55 |
| **the first main axes, as many as each point needs** | 0.64 | 0.32 |
| the same, with the lengths of the remainders | 0.63 | 0.31 |

Cells fail because a point is some 45 degrees from its pick and only 85 from any other, and picks are spread out by design. The
remainders' lengths add nothing, since they are nearly equal. What differs is the points' reach: some need 96 axes of 768, others 336.

The first release had one width for all, and none for short vectors. Now there is a ladder of widths, each a prefix of one code. A
trial on 96 points chooses its ends, or declines. No model places a point on it. After each stage, half as long as all before it, a
point moves a rung by how many picks it let through that the full codes then refused. Halving or doubling the thresholds changes
the time by less than the noise. The axes come from NumPy's `eigh`, which replaced a rough iteration in C++.

| 200,000 x 50,000, real picks, CPU seconds, side by side | one width or none | ladder |
|---|---|---|
| benchmark corpus, 64 | 1.82 | 1.60 |
| the same, AVX2 | 7.0 | 3.9 |
| benchmark corpus, 768 float16 | 14.6 | 9.7 |
| the same, AVX2 | 88 | 28 |
| token embeddings, 384 float16 | 8.8 | 5.4 |
| no main axes, 768 float16, 60,000 points | 7.9 | 7.4 |

Every gain and nearest pick kept its bits. The AVX2 rows also gained F16C and FMA: float16 had been widened by hand.

At 64 dimensions with VNNI the simulation's 0.64 became 0.88. The products did fall to about 1.0 s. But there a pair costs half a
cycle, and one that passes in vain about 60 cycles, where we had guessed 20. What went wrong on the way:

- A tile that branched on its hits would mispredict all the time, so it stores sign bits, which are read afterwards. We blamed the
  stores that listed hits for the rest, and removing them gained nothing. It was cache misses on the full codes: prefetching
  those while the next tile runs gained 7%.
- A saturating difference in the second check was a valid bound, but so loose at 768 dimensions that float64 took 2.4 s more.
- Near copies of 20,000 vectors took three times as long. The trial saw final reaches, and points that had not yet met their copy
  passed every pick. Now it takes reaches halfway, a point enters only within a reach that the trial found to work, and a
  point with too many misses starts its stage again on the full screen. A pick seen twice is no record, so that is safe.
- With 16 threads, 64 dimensions went from 0.24 to 0.34 s, because one thread sorts the points onto rungs. The trial now counts that.

### Cheaper products

`experiments/screen_loops.cpp` times two loops that we left out at first. Both were built later: see [AVX2](#avx2) and
[Levels](#levels-and-winograds-product).

| seconds for 1e10 pairs, the loop alone | now | other |
|---|---|---|
| VNNI, 48 dimensions: Winograd's inner product for two words in three | 1.19 | 0.95 |
| the same, 192 dimensions | 4.66 | 3.56 |
| AVX2, 32 dimensions: sums that wrap in 16 bits | 2.43 | 2.08 |

Winograd's trades a multiply for two adds, on ports that AMD leaves idle and Intel does not have. It needs 7-bit codes, whose
error we estimate would take back half of the gain in wider rungs. Wrapping sums need a term for every 32 dimensions, and would
save under a tenth of the pass.

### A cheaper miss, which did not pay

A simulation promised a quarter fewer dimensions if a pair that passes a narrow screen were tried on some 128 more axes before the
full codes. Commit d735561 builds that, and also lets a point descend as its reach shrinks, where it had taken a stage for each
rung. Both are out again.

The counts came true: 115 dimensions a pair on token embeddings, and 200 on the corpus. A second look cost 11 to 17 ns and a full one
50 to 70. But there were 40 to 70 million looks, the projection grew wider, and the tiles were only two thirds of the pass to
begin with. On the tokens they fell from 10.2 to 7.7 s, and the work on hits rose from 1.6 to 2.9.

| time with the change / without, 200,000 x 50,000 | sentences, 384 | tokens, 768 | long tail, 768 | corpus, 768 |
|---|---|---|---|---|
| second look, VNNI (medians of three in turn) | 0.97 | 0.96 | 1.03 | 0.98 |
| the same, AVX2 | 1.02 | 1.01 | 0.98 | 1.02 |
| descent by reach, with rungs of 32 axes for 48, VNNI (three on a shared core) | 1.02 | 0.99 | 0.98 | 0.98 |
| the same, AVX2 (one run) | 1.02 | 1.00 | 0.99 | 1.00 |
| **projecting in 16 bits**, VNNI (three on a shared core) | 0.99 | 0.97 | 1.01 | 0.98 |

Three per cent at best did not earn 70 lines. The projection stays: it halves its own time (1.9 to 1.0 s on the corpus), and its
proven error is smaller than float32's for long vectors. Eight bits would halve it again, but we estimate that their error would
cost as much in wider rungs.

Runs in turn on this busy machine differ by up to a third, and our first profiles, taken minutes apart, showed gains that were
only its load. Versions that run at the same time on one core meet the same noise, and their ratio repeats within 1%.

| also tried, one to three runs each | result |
|---|---|
| prefetching the codes for either look | the time moves into the prefetch |
| a lower first rung, other thresholds, looks of 48 or 150 more axes, a finer step | counted cost from 4% less to 7% more |
| narrow screens from pick 256, not 1,024 | counted cost 2 to 3% less, before a wider projection |
| a compare with the bars, in place of adding them and packing signs | 1.01 at 64 dimensions, 0.99 at 768 |
| 100 or 1,000 picks: encoding and screening the rows in slices that fit the cache | 1.00 to 1.05 |
| the same: prefetching the rows to encode | 1.00 |

Every partition finds the axes and projects the picks for itself. That is about 0.4 s of 11 at 768 dimensions, so we did not
build a way to share them.

## Around the pass

We expected decoding, replies and the last task to matter. In CPU time at the main job they do not: a partition spends 10 ms outside
the pass, adding 32 replies takes 4 ms, and the last task 94 ms (570 at 768 dimensions), three quarters of it for the random subset.
The rest of the 0.5 s after the slowest partition must be two dispatches and their pulls, of 26 and 41 MB. Counts in 32 bits would cut
a quarter of the replies' bytes, perhaps 10 ms, and were left.

Up to 8 picks skip the grid, and the first picks are screened one, one, two and four at a time, where all eight used to reach
float64. With k = 1, 100 and 1,000, a partition went from 42, 97 and 179 ms to 10, 72 and 141.

A filter that keeps 25 rows is scored in 1.3 ms, but the node first checks the whole file twice (4 ms; 21 at 768), and joins the vectors
if there are several segments (14 ms; 52 at 768). Vectors and attributes share one section and one digest, so reading only the
filter's columns needs another file format, or a checked copy of them in memory. Neither is built.

## Sums

One fixed-point scale cannot serve `rbf` values of 1e-260 and weights from 1e-100 to 1e100. Float sums in a fixed order can,
but that order would tie the result to threads and groups, and keeping the records to sort them has no bound: on sorted
input every pick is a record. So each pick's sum is three 32-bit digits whose place follows its largest term, without
carries. It is the same in any order. Partitions' sums are then added as float64 in the plan's order. No term is negative, so
nothing cancels.

## Replies

1,000 replies of 50,000 gains and counts are 800 MB, so they are added in a tree of fan-in 32. Each reply lists its
partitions and their row counts, and the last task checks those against the snapshot before it answers. Looking up IDs and
describing a snapshot use the same tree and the same check.

## AVX2

The first AVX2 loop widened codes to 16 bits, because the byte multiply saturates, and was 4.5 times slower than VNNI. With
7-bit codes, four products fit in 16 bits, so eight dimensions take five instructions instead of eight. The rounding error
doubles and more pairs reach float64, yet against 50,000 picks 40,000 x 64 went from 2.06 to 1.38 s, and 4,000 x 768 from 2.67
to 1.77.

That loop still spent a third of its multiplies on widening the sums. Now they stay in 16 bits for 128 dimensions, and eight
dimensions take four instructions. We had thought that this needs a term for every 32 dimensions against overflow. It needs no
guard at all: started from both sides' squares, a sum is half a squared distance, so it is never negative and wrapping can only
lower it. The halves must be rounded up, or a copy's sum is -1 and wraps to the top; a test fails if they are not. The first build
was slower than the old loop, because GCC kept the sums in memory when intrinsics read them as two types.

| AVX2, 200,000 x 50,000, CPU seconds, medians of three in turn | before | 36e6191 |
|---|---|---|
| benchmark corpus, 64 | 4.6 | 3.9 |
| long tail, 64 | 3.8 | 3.3 |
| sentence embeddings, 384 | 16.6 | 13.4 |
| token embeddings, 768 | 22.0 | 16.8 |
| long tail, 768 | 21.0 | 15.6 |
| benchmark corpus, 768 | 32.9 | 25.0 |

That is a Zen 4 made to use AVX2, and includes the 16-bit projection. Near copies, uncentred rows and rows without clusters took 0.80
to 0.91 of their time, and 1,000 picks 0.82 to 0.90. On a Zen 3, which has nothing better, with fresh data and the second look still in, the
corpus took 0.80 and a long tail 0.74 at 768 dimensions; at 64 they took 0.96 and 1.02, within the noise. No Intel CPU was tried.

## Levels, and Winograd's product

The main job had to take 0.6 of its time, and scoring was its largest stage. **This round reached 0.73 to 0.90 of 0.2.0's pass, not 0.6.**
Times are from a busy Zen 4. Two versions run at once on one core, and their ratio repeats within about 3%.

The profile left little around the products. They were 1.85 of 2.76 s at 64 dimensions and 12.4 of 16.5 at 768, at the instruction's
peak rate. Python and NumPy were 8 ms of a 2.5 s task, and preparing the picks about 3%, so nothing is shared between tasks. Picks
are now packed on all threads.

### Fewer products

The ladder gave each point one width, for all picks. We simulated letting a pick stop as soon as a whole register of points has
ruled it out, with real picks and the reaches at rank 20,000. A check is counted as 12 dimensions.

| dimensions for each pair, benchmark corpus | 64 | 768 |
|---|---|---|
| the best width for each point, with its misses | 39.8 | 186 |
| and for each of four classes of picks, by their length on the main axes | 37.5 | 176 |
| 48 points of like reach stop together | 43.7 | 178 |
| **16 points of like reach stop together** | 38.9 | 154 |
| 16 points that also share a cell | 35.7 | 152 |
| each pair stops alone, for free: a limit | 12.9 | 69 |

Sorting by reach does nearly all that cells would. So all pairs go to a first level, which each tile adjusts from run to run, and
the picks that are left go on in lists, one register at a time. That replaced the rungs' thresholds. What went wrong:

- The first build took 1.19 of the time at 64 dimensions, though it multiplied 34 dimensions for 39.5. Storing every sum for the next
  level is bound by the second cache. Up to 48 dimensions the few that go on now start again from nothing.
- Taking up a listed pick costs about 11 cycles, or 44 dimensions, where we had counted 12. So the levels lie 48 dimensions apart or more,
  and the first is wider than simulated. With 113 dimensions for all and 80 listed, 768 took 15.5 s; with 167 and 21, 13.5.
- Sorting a whole partition by reach scattered each batch over six arrays, and cost 0.2 s of 2.8. Each batch now sorts itself.
- Rows that are read only in part defeat the CPU's prefetcher. Fetching them eight picks ahead gained 5% at 768.

Levels alone take 0.91 of the time at 768 dimensions with VNNI, and 0.97 to 1.03 at 64. They pay most with AVX2, whose registers hold 8 points.

### Cheaper products

Three registers in four take Winograd's product, which is 22 cycles for 32. We had guessed that its 7-bit codes would take back half of
the gain, and they take back a third: the first level is 9% wider at 768 dimensions and 4% at 64. Clipping the narrow codes at 2.4
standard deviations, not 3, returns up to 4% on embeddings. The full codes keep 8 bits and the plain product, since their misses cost float64.

| time against 0.2.0, 200,000 points (150,000 tokens at 768) | VNNI | AVX2 |
|---|---|---|
| k = 50,000: corpus, 64; under `rbf`; under `coverage` | 0.85; 0.86; 0.86 | 0.89; 0.89; 0.88 |
| long tail, 64 (not tuned on) | 0.87 | 0.90 |
| long tail, 384 | 0.88 | 0.82 |
| sentences, 384 | 0.77 | 0.76 |
| tokens, 384 (not tuned on); under `rbf` | 0.78; 0.84 | 0.73; 0.74 |
| tokens, 768 | 0.77 | 0.82 |
| corpus, 768 | 0.80 | 0.73 |
| 20,000 given points and 1,000 picks: corpus, 64; tokens, 384 | 0.83; 0.75 | 0.87; 0.74 |
| k = 1,000, five data sets | 0.92 to 1.01 | 0.83 to 0.90 |
| k = 100 | 0.89 to 0.95 | 0.80 to 0.96 |

Every gain and nearest pick kept its bits, there and in 66 random cases. Small passes over clusters inside clusters, which make many
screens of a few points each, took up to 1.3 times as long with VNNI. The AVX2 column includes the round before.

| also tried | result |
|---|---|
| a compare with the pick's term, in place of adding it and packing signs | 1.02 |
| narrow screens from pick 256 | 0.99 to 1.01 |
| sorting the points again at four times the picks, not twice | 1.04 to 1.06 |
| a ladder long enough for a long tail's far points | 1.02 to 1.08: the projection costs more |
| a first level no narrower than the median point needs | 0.98 to 1.00 with VNNI, but 1.12 at 768 with AVX2 |

By arithmetic, these cannot pay. A table of two dimensions in 7 bits loses a third of each squared distance. Signs alone prove a squared
distance of about 0.5 between unit vectors, where 0.7 is needed. Strassen's scheme saves an eighth and costs a bit. So at 64 dimensions about 36 of
them must be multiplied, and they are now half of the pass. With few picks, float64 and encoding the rows are most of it.

## The roofline, and single pairs

The main job needed scoring to halve. **With 50,000 picks it reached 0.77 to 0.89 with VNNI and 0.79 to 0.94 with AVX2,** and we see no way to a half.
Times are from a busy Zen 5 at 3.4 GHz. Ratios are of two builds that ran at once on one core. The picks were selected from 8M rows of the
corpus at 64 dimensions, 6.4M of the long tail, and 150,000 to 1.5M of the others.

### The roofline

| instructions, timed alone | multiply-adds a cycle | seconds for 1e10 pairs of 64 dimensions |
|---|---|---|
| VNNI: two `vpdpbusd` a cycle | 128 | 1.4 |
| with Winograd's product for half the registers: 3.7 instructions a cycle, of four ports | 188 | 1.0 |
| AVX2: `vpmaddubsw` and `vpaddw`, 3.3 instructions a cycle | 53 | 3.6 |

Bytes are no limit: a batch streams 3 MB of picks for 58M pairs, and the rows are 51 MB. A tile's start and its signs cost as much as 4
dimensions with VNNI. The loop in the pass runs at the rate of that loop alone, so the floor is set by the dimensions that the bound needs.

| benchmark corpus, VNNI | 64 | 768 |
|---|---|---|
| dimensions that all pairs are taken to | 34.5 | 168 |
| those products at the peak rate, seconds | 0.6 | 2.6 |
| the whole pass on a quiet core, roughly: before; now | 1.3; 1.1 | 6.5; 5.8 |
| pairs that pass the first level; the last narrow one; reach float64 | 50M; 1.6M; 2.6M | 70M; 13M; 2.6M |

The float64 count includes the first 1,024 picks, which have no narrow screen. So a half would need all else to be nearly free. At 64
dimensions that is float64 (9%), checking pairs (9%), listing them (5%), and ten parts of 2% or less. At 768 the full screen, for the first picks and
the far points, is 11%, checking and sifting pairs 16%, projecting 6% and float64 5%.

### Fewer products, which we did not find

We simulated tiles of 64 points with the reaches at rank 16,384, each with its best width. The figures are dimensions for each pair, misses included.

| | corpus, 64 | long tail, 64 | long tail, 768 | tokens, 384 |
|---|---|---|---|---|
| tiles of like reach, as built | 44.2 | 34.3 | 148 | 138 |
| the product of the remainders' lengths, as one more dimension | 43.7 | 33.6 | 146 | 137 |
| a width for each of 8 classes of picks, by their length | 43.8 | 33.9 | 145 | 132 |
| tiles from 256 cells and 8 bands of reach, the remainders centred on the tile | 43.4 | 32.4 | 150 | 131 |
| the same tiles, 8 classes of picks by their distance from the tile | 40.0 | 28.6 | 136 | 116 |
| those classes, with tiles from a k-d tree | 38.4 | 25.9 | 129 | 114 |

We had expected centring to save a third at 64 dimensions and more at 768. But a cell of 64 points holds only a quarter of their variance, mostly on
the main axes, and the far points that cost most gain least. Centring the picks too saved 1 to 4% more. No tile can be skipped whole.

The last row was built, with a batch as the cell and four classes. It multiplied 7% less on the corpus, 11% on the long tail and 10% on the tokens, and
took **1.05 to 1.29 times as long**: sorting the picks for each batch and reading scattered points cost more than that. It is out.

A better start for each point cannot help, since a gain needs the best of the earlier picks, not of all. By arithmetic, two products in a lane, bit planes
with `vpopcnt`, and tables of 4 or 6 bits all rule out no more for each instruction than the byte product does.

### What was kept

A pick that passed the first level had gone on with a whole register, in which one point mattered. Now the pairs are listed and checked one by one, on
the longest narrow codes. That needs no kept sums, and the picks' codes are read in place, since only the points carry Winograd's shift.

| change, in the order made | time with it / without |
|---|---|
| single pairs, listed by a scalar loop | 0.90 at 64, 0.91 at 768; with AVX2 0.92 and 0.96 |
| listing in vectors, a bit of every word in each round, and Winograd's product for two registers in four, not three | 0.92 at 64; a listed pair costs 1.4 ns, not 2.7 |
| sorting hits into rank order after the full codes have sifted them, not before | 1.00 at 64, 0.96 at 384, 0.94 at 768 |
| checking 16 pairs side by side, a register of each at a time | 0.98 to 0.99 at 384 and 768 |
| float64 for a register of pairs at a time, and deciding without a branch | 0.85 to 0.90 at k = 1 to 100 and 64 dimensions; little at 768 |
| AVX2, up to 64 dimensions: each point's whole sum in 16 bits | 0.92 to 0.97 |

| time against b3966d8's pass, 200,000 points, k = 50,000 | VNNI | AVX2 |
|---|---|---|
| corpus, 64; 768 | 0.85; 0.89 | 0.85; 0.91 |
| long tail, 64; 768 | 0.79; 0.88 | 0.82; 0.94 |
| tokens, 384; 768 | 0.84; 0.77 | 0.89; 0.91 |
| sentences, 384 | 0.81 | 0.93 |
| not tuned on: `Taxonomy`, 64; `Subspaces`, 128; `Documents`, 256 | 0.84; 0.84; 0.84 | 0.79; 0.86; 0.93 |
| near copies of 10, 300 and 20,000 vectors; no clusters, 64 | 0.93 to 0.98; 0.98 | 0.89 to 0.99; 0.84 |
| corpus, 64: under `rbf`; under `coverage`; on two threads | 0.84; 0.73; 0.86 | |
| k = 10 to 2,500: corpus, 64; 768 | 0.83 to 0.94; 0.96 to 1.01 | 0.84 to 0.93; 0.97 to 1.00 |

Each is one run, and the corpus at 64 dimensions gave 0.72 to 0.85 in the course of an hour. Every gain and nearest pick kept its bits. The loops
are 200 lines longer. No Intel CPU was timed.

| also tried | result |
|---|---|
| 7-bit full codes, for Winograd's product on the full screen | 0.99 at k = 2,500, 1.03 at 50,000, and 1.05 to 1.10 up to 500: 40% more pairs reach float64 |
| AVX2: the bar folded into the sums' start | 0.95 in the loop alone; in the pass GCC spilled the sums, and it lost |
| AVX2 with Winograd's product, the loop alone | 0.93 to 0.98 on a quiet core, and no gain on a shared one |
| a compare in place of packing signs; no permutation of them (the loop alone, 32 dimensions) | 0.94 to 1.06; 0.97 |
| batches and runs of half or twice the size, other costs of a miss, clipping at 2.8 deviations | 0.99 to 1.03 |
| narrow screens from pick 256; twice the sample for the axes | 0.99 to 1.02; 1.00 to 1.02 |
| a ladder as long as the axes allow | 0.97 on the tokens, 1.08 on the long tail, whose far points, we think, lose to the rounding of 7 bits |
| prefetching the stored rows a tile earlier; runs of 4 picks at the start | 1.01; 0.97 to 1.00, and once 0.87 |
| widening float16 products with integer shifts (that loop alone, a third of a pass at k = 100) | 0.80, left for its obscurity |

A long tail's far points still take a quarter of its pass at 768 dimensions, on the full screen. A second ladder with a finer step might save a third of that.

Around the pass there is still little. A task spends under 10 ms outside it at 64 dimensions, and 0.16 s at 768, nearly all on the axes. The last task
takes 0.08 and 0.54 s on one thread, mostly for the random subset.

# Exact scoring

The last round compares every point with every pick: 200,000 x 50,000 pairs for each partition. No job can be faster than
that. The value must match float64 to 1e-9 and be the same bits on any CPU, and the same pass must give each pick's marginal
gain in rank order. Float32 BLAS meets none of this, and needs 12 s for the maxima alone at 64 dimensions. Current timings
are in [docs/scoring.md](../docs/scoring.md); those here are from one core of a busy Xeon unless marked.

## Gains need records, not maxima

A point adds to a pick's gain whenever that pick is nearer than all before it. In random order that happens about ln k = 11
times. So the pass walks the picks in rank order, with a rising bar for each point. Integers rule out nearly all pairs, and
float64 decides the rest. The bar rises only between runs of picks, each an eighth as long as all before it, which keeps
the integer loop free of everything else.

## The bound

| screen | work after each dot product | error in a squared distance |
|---|---|---|
| a scale for each row, bound on the dot product (as in greedy's kernels) | convert, multiply, compare | grows with the vectors' lengths |
| **one grid for points and picks, bound on the distance** | one integer maximum | grows with the distance itself |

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

## Long vectors

VNNI does exactly four times the multiplications of float32, and at 768 dimensions BLAS is near its peak. So a full integer
screen cannot be much more than 4x, and with its float64 checks it was 3.8x to 4.2x. The only way on is to multiply less.
When enough work remains, a trial projects the codes on their main axes, and a narrower screen runs in front of the full one
for those points that it serves.

| 200,000 x 50,000, float16, seconds | full screen | with the narrow one | axes used |
|---|---|---|---|
| benchmark corpus, 768 | 25.3 | 21.3 | half |
| Fashion-MNIST pixels and shifted copies, 784 | 25.3 | 17.4 | a fifth |

A dense simulation had promised 0.54 and 0.25 of the time. It used exact axes and bars from late in the pass, and left out
the first 4,096 picks, the projection and cache misses. At 64 dimensions it promised only 0.82, so short vectors skip the trial. On
data with no main axes the trial declines.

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

Not tried: confining each block of coordinates to a ball, which is as free in the bound as a box, would allow longer sums in
16 bits.

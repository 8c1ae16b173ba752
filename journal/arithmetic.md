# Arithmetic: the same bytes on any CPU

## The problem

A lost task is run again on another machine, and a late one is run twice with the first answer winning. Both are
safe only if a task's output depends on its input alone. Float BLAS does not give that: its order of summation
follows the CPU, the thread count and the shape of the batch, and greedy turns a last-bit difference into another
pick. Library `exp` differs between builds too. The arithmetic also has to be the fastest available, since nearly all
of a job's time goes into distances.

## One kernel for three objectives

Each objective is a rising curve of squared distance, after an optional normalisation:

| objective | loss (1 - score) at squared distance d |
|---|---|
| cosine | min(1, d / 2) |
| rbf | 1 - exp(-gamma d) |
| coverage | 0 below 2 - 2 threshold, else 1 |

So the native code knows only distances and per-row limits, and an objective is two small NumPy functions: the loss
at a distance, and its inverse. They run on the few pairs that pass a limit. A group of points is a row with a weight
and an offset, because its mean squared distance to a pick is the distance from its mean plus its variance.

Greedy keeps losses, not scores. With a small gamma every score is 1 - 1e-8, which float32 cannot hold; the loss
1e-8 it holds exactly. The rbf loss uses g(2x) = g(x)(2 - g(x)) for g(x) = 1 - exp(-x), which keeps that relative
precision, and needs only + - and *.

## Integers for the dot product, floats around it

The plan was integers throughout. What is needed is weaker: a fixed order. So dot products are int32, and the rest
is IEEE float with no fused multiply-add. Each SIMD lane holds a different row, so no sum crosses lanes and the lane
count cannot matter. The one sum along a row, its squared length, uses sixteen running sums on every CPU.

| choice | for | against | |
|---|---|---|---|
| one scale for all rows | one integer operation after each dot product | rows far from the centre clip, or all others lose bits; vectors of unequal length fail | not built |
| a scale for each row | any spread of lengths | six float operations after the 16 of a 64-number dot product | **used** |

The price shows as 3.8 billion pairs a second at 64 dimensions, where 768 dimensions reach the equivalent of 4.6 to
5.0 (one core of a busy machine). Exact scoring has other needs, and its own screen with one scale.

The distance is `(|a|² + |b|²) - dot * (scale_a * 2 scale_b)`, bracketed to be symmetric to the bit. That matters:
one search puts points in the lanes and another puts sites there, and a pair must not beat its own distance. A row's
norm is computed by the same expression, so exact copies are at distance 0 and gain exactly nothing.

AVX2 has a byte multiply, `vpmaddubsw`, which saturates at 16 bits. Widening to 16 bits and using `vpmaddwd` is
exact, and takes as many instructions as the usual sign trick that avoids the saturation.

The portable kernel first multiplied 32-bit integers, which SSE2 cannot, and was slower than float32. With SSE2's
16-bit multiply it went from 59 to 330 million pairs a second. Other CPUs keep the plain loop.

Gains are float64 sums in order of row. Rounding is monotone, so a stale gain is still an upper bound and lazy greedy
is still exactly greedy. Swaps add and subtract from running totals, where floats would drift, so they use int64.

## Centre, rotate, round

The centre is the median of 1,024 rows on each axis; a mean would follow one wild outlier. The rotation is sign flips
and a Walsh-Hadamard transform, which spreads an outlier axis over all the others. Padding 768 to 1,024 would cost a
third more on every distance, so a width that is no power of two gets two overlapping transforms instead.

## When 8 bits are too few

Rounding moves a point by about 0.6% of its distance from the centre. That is too much in few dimensions, for tight
clusters far apart, and for a coverage threshold like 0.9999. Sixteen bits would run at half speed, but int32 sums
leave room for only 4 to 7 more bits, and the subtraction of norms cancels the rest. So the fallback is float32 that
subtracts before squaring: about 8 times slower at 64 dimensions, and with no such limit. It also makes small inputs
exact, which is how they match apricot. `fit_space` decides on a sample, by how much of the *loss* rounding would hide.
A test on distances alone would send data that is 90% near-copies down the slow path, though nothing there matters.

## One wheel for every CPU

Each source is compiled three times. Compiler flags would be simplest, but the linker keeps one copy of each inline
library function, and it might keep the AVX-512 one. So the instruction set is switched on by a pragma, after the
library headers. A disassembly of the objects shows no AVX instruction outside the two namespaces that may have one.
GCC 12 and Clang 23 both pass the tests against NumPy. No ARM machine was at hand, so the plain loop has run only
on x86.

Threads start and end within each call. A pool would save tens of microseconds, and be a hazard at every fork.

## What holds it in place

Every native function has a NumPy twin. Property tests compare their bytes over odd shapes, both input types, thread
counts and all kernels, and whole selections too, with budgets shrunk so that 3,000 points take the paths of millions.
Samples come from SplitMix64 and integer running totals, because NumPy does not promise stable random streams.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Precision

Vectors are stored as sent, and a result's value is computed from them in float64. Only the search for the picks
uses rounded copies:

| codes | made by | used for |
|---|---|---|
| int8 | subtracting the median, rotating, and rounding each row at its own scale | most data |
| 4 or 2 bits | rounding the int8 codes again | sampled demand under `cosine` and `rbf`, where that moves its distances by under 3.5% |
| float32 | no rounding | up to 8 dimensions; small inputs; data in which int8 would hide over 5% of the loss |

An int8 code uses a little over 7 of its bits, on every CPU. No number passes 90, and each 32 are short enough that AVX2
can sum their products in 16 bits, exactly. At widths of 128, 192, 256 and so on none passes 63, which lets AMD's cores
with VNNI save multiplications. A code's scale gives it the row's true length.

The choice is made in each task, from a sample of its input. Tight clusters far apart, a large `--gamma` and a
`--threshold` very near 1 lead to float32, which is slower. Under `rbf`, a `select` whose gamma is above 2^64 or under 2^-64 runs on the vectors
times a power of two, which changes no score. So does a group with such a gamma of its own. The trace then has a stage `range`. It is refused only if no power suits all of the snapshot's numbers:
most are tiny and some 1e24 times larger, or most are huge and some 1e52 times smaller. Otherwise a coordinate beyond ±1e17 is searched at a place within that range, which keeps it as far from others as matters.
If the picks earn under 1e-5 of the weight, as they can for a target or when `--avoid` bars the rows with weight, the search magnifies the scores.

Vectors of 128 numbers or more are also projected on the snapshot's 64 to 384 main axes, for a leaf's greedy and the routing.
A trial in each task decides how many axes will do, if any. Routing needs fewer, and so does the greedy of a leaf that sends a quarter of its rows. The axes are fitted in integers, so they too are the same on any CPU.
From 384 numbers on, a task may also keep a *sketch* on 128 axes, if a trial says that it pays. Mergers, the ranking, a root with demand and the search among given points do, and from k = 2,500 on so do leaves.
The sketch finds the cells and rules out most pairs, along with some faint edges. The rest are measured in full. A search for hubs uses none, and nor do the edges under `coverage`.
A leaf that looks for challengers makes no codes of rows of 256 numbers or more. It hashes each row to 64 or 128 numbers, finds its centres on those, and measures them in float32.
Under `coverage`, a pair that rounding may have moved across the threshold is measured again from the stored vectors.

algorithm.md has the search itself.

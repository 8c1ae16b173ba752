# One pass for the first picks, and cheaper misses for the rest

At 2B x 768, exact scoring is 82% of the main job's CPU time, and the machines that we could borrow often had only AVX2. Small jobs score every row too.
The aims were a pass near its roofline at k = 100 and 1,000, and 10 CPU s with VNNI for a partition's leaf and scoring at k = 50,000. No bit was to change, and none did.

**k = 100 gained about a third. At k = 50,000 the gain is 2 to 14%, and none on AMD with VNNI. We see no exact design for a half.**

| CPU s for 200,000 x 768 of the corpus, before and after | k = 100 | 1,000 | 10,000 | 50,000 |
|---|---|---|---|---|
| an idle AMD EPYC with only AVX2: medians of six, in turns; the worst after | 0.68, 0.44; 0.61 | 1.94, 1.81; 2.23 | 7.9, 7.5; 8.9 | 20.7, 20.0; 20.7 |
| the Xeon, AVX2 | 1.07, 0.78 | 3.42, 3.12 | 14.2, 12.8 | 36.5, 32.5 |
| VNNI | 0.67, 0.47 | 1.60, 1.44 | 5.5, 5.1 | 14.6, 13.9 |
| AMX | 0.67, 0.50 | 1.40, 1.51 | 4.1, 4.0 | 8.6, 8.3 |
| the Xeon again, at the end: AVX2 | 1.38, 0.96 | 4.14, 3.70 | | 44.8, 38.6 |
| VNNI | 0.76, 0.52 | 1.88, 1.70 | | 16.7, 15.8 |
| AMX | 0.77, 0.57 | 1.60, **1.78** | | 12.8, 12.5 |

At k = 50,000, with AVX2 and VNNI, a long tail took 0.86 and 0.93 of its time, text of 384 numbers 0.94 and 0.98, and the corpus at 64 dimensions the same time.
**In the runs at full size, on AMD with VNNI, a partition's scoring cost 8.9 CPU s before and 9.1 after.** Those cores take Winograd's product, whose bits we checked and whose time we could not profile.

The Xeon (Emerald Rapids) was overloaded, and its speed drifted by a third. So both builds ran at once on one core, and only a pair compares. Figures below are from it, unless they name AMD.

## Rooflines

| multiply-adds a second, of a loop with nothing else | VNNI | AVX2 |
|---|---|---|
| the Xeon, with its neighbours quiet; busy | 315; 265 | 113; 95 |
| the same with a tile's loads, 4 picks by 2 registers; 6 by 2 | | 0.85 to 0.96 of that; no better |

We simulated the best width for each point, with real picks and the reaches at each rank. C is the cost of a pair that passes the first level, in dimensions.

| dimensions for each pair, misses included; 7-bit codes (8-bit) | C = 400 | 1,000 | 2,700 | 6,000 |
|---|---|---|---|---|
| at rank 1,024 | 217 (206) | 272 (249) | 321 (290) | 356 (326) |
| 4,096 | 154 (146) | 179 (168) | 207 (191) | 230 (212) |
| 24,000 | 117 (112) | 134 (127) | 153 (144) | 169 (158) |

So a miss that is 15 times cheaper saves only 30%. With C = 850, which AVX2 now reaches, the bound needs about 146 dimensions for each of 1e10 pairs. **That is 13 to 15 s of AVX2 on this Xeon, with all else free.**
VNNI has C = 2,100 and needs about 160, or 5 to 6 s.

## The first picks: `opening.h`

Five of a row's six records at k = 100 were found in separate rounds, and each widened the row and the pick again. The squares, the codes and the screen were three more passes over memory.
Now a panel of 128 rows is read once. It is encoded at a scale for each row, multiplied by greedy's tile, and measured from one float64 copy.

The hard part is the bar, which moves at almost every one of the first picks.

| how the bar follows the records | |
|---|---|
| float64 after each candidate, as the prototype did | A chain of some 200 cycles a record, and the picks must lie in the lanes. Not built |
| the codes' proven upper bound | Doubles the slack. We estimated 12 pairs in float64 for 8. Not built |
| **a hope: the code's distance plus 4 / root(width) of its bound** | Built. Float64 checks each hope before anything is decided, and a row with a wrong one goes to the old stages untouched |

The first build gained a fifth. These took it to about 0.7, and were timed only together:

- one transform of 16 registers at a stride, for two overlapping ones of 512 numbers (encoding: 0.14 to 0.11 s);
- a shift of 128 in the tile with VNNI, so that these codes may use all 8 bits;
- the next row's square computed during this row's encoding.

| a pass at k = 100 with VNNI, 0.45 s on a busy core | square | encode and transpose | products | widen | float64 | decide |
|---|---|---|---|---|---|---|
| seconds | 0.03 | 0.11 | 0.08 | 0.03 | 0.12 | 0.04 |

Float64 takes about 190 cycles a pair, where its instructions need 100. We think that it waits for the second cache, as a pick is 48 lines. Picks in float16 would halve those and double the instructions.
With AMX, k = 1,000 became a tenth slower, we think because greedy's tile fills only half of its rows. At k = 1,000 the products are two thirds of the pass, and run at 0.8 of the bare loop.

Near copies of 10 vectors with 5,000 picks take 1.3 to 1.4 times as long, and with 1,000 picks no longer. We think that they meet their finer grids later, after 256 picks.

**It does not pay for short rows.** At 64 dimensions it took 1.0 to 1.1 of the time at k = 100, and 1.7 to 1.9 at 1,000, since the tile's floats outweigh its products.
At 128 dimensions the figures were 0.87 and 1.08, and at 256 they were 0.84 and 0.99. So it runs from 128 dimensions on, for up to four picks a dimension. The loss with AMX then made that one pick there, so its k = 1,000 takes the old stages again.

## Cheaper misses

A pair that passed the first level used to start again on the whole narrow code, which is 14 cache lines. Now the tile stores its sums, and the pair goes on from there, two lines at a time.
A tenth get past the first two lines. The table counts dimensions for each pair, with C measured by the cycle counter against the products of the same run.

| 20,000 x 50,000 of the corpus | first level | pairs listed | C | in all |
|---|---|---|---|---|
| AVX2, starting again | 142 | 1.8% | 1,840 | 176 |
| **going on** | 130 | 3.1% | 830 | 156 |
| VNNI, starting again | 151 | 0.8% | 4,190 | 185 |
| going on, from pieces of 2,048; 4,096; 16,384 pairs, so that the sums stay in the first cache | 139 | 1.4% | 3,980; 3,030; 2,290 | 195; 182; 171 |
| **going on, from whole runs** | 139 | 1.4% | 2,070 | 168 |

**Wrong guess:** C = 300 to 400 for AVX2 and 1,200 for VNNI, from counting instructions. Short lists pay for their loops' ends and for mispredictions, which is why the small pieces lost.
With AMX the extra stores made the products two to three times as slow, so AMX still starts again.

| smaller changes | gain by itself |
|---|---|
| narrow screens from pick 256, not 1,024 | 2% at k = 50,000, and 4 to 7% at 10,000 |
| the trial takes its reaches after a sixth of the picks, not half, and the first rung is at least a ninth of the last | counted cost on a long tail 204 to 171, as its ladder grew from 256 to 576; within 1% on the corpus and on text |
| AVX2 sums a short narrow code in one span | 2.5% by arithmetic; lost in the noise |
| AVX2's inner loop as one piece of assembly | 0.9 of greedy's `nearest` at 768 dimensions, 0.98 at 128, 1.0 at 64 |
| a grid's centre by medians of three, and no grid for up to 512 pairs | 409 groups of 10 x 10 x 768, as in the last task of k = 10: 0.24 s to 0.02; 40 of 100 x 100: 0.06 to 0.04 |
| a grid for each narrow cone, from the shelved work | 50,000 x 10,000 x 256 in two cones: 10.4 s to 2.6 with AVX2, and 1.75 to 1.03 with VNNI (with all else here) |

## What failed

| tried | result |
|---|---|
| unrolling the tile's span in C++ | With a barrier on memory GCC kept the sums there, for twice the time. Without it there were copies and addresses between the products |
| sorting a batch by reach less the point's own length on the first axes | under 1% |
| rungs 16 dimensions apart; batches of 4,000 points; clipping at 2.0 or 2.8 deviations; a trial of 192 points | within 2% of the counted cost, or worse |
| letting farther points into the narrow screen | up to 10% worse on the long tail |

The sanitizers found two faults that every other test had passed. Both read or wrote an array of our loosely aligned registers as aligned ones, once by a cast and once through `std::fill_n`, whose template drops the attribute.

These were worked out on paper for AVX2, and not built:

| design | why not |
|---|---|
| Tables read by `vpshufb`, with 2 or 4 of the later dimensions in 4 bits, and Cauchy and Schwarz on what is left | They remove up to 1.7 times the slack for each instruction, but only on dimensions that hold little: 10% in all. Rounding a hundred tables to bytes loses more |
| Lengths of blocks of the remainder, as more dimensions | Each is worth half an average dimension of the remainder. The next axis is worth a whole large one |
| Centring a tile's remainders on its cell | 22 dimensions less 5, of the pass's 250. Far points cost most and have no cell |
| Projecting in 8 bits, from the full codes | saves 11 dimensions, and its error costs 13 to 23 |
| Strassen's scheme, one level | saves 16, and its sums and the lost bit cost 20 |
| Two products in a lane, by `vpmaddwd`, `vpmullw` or a float | none passes 16 products an instruction at 4 bits or more |

Greedy's `encode` takes 0.18 s for a partition with VNNI, a tenth of a leaf. A third is the two transforms and a third is scaling in float64, and both are fixed by its bits. Holding the transform in registers gained 2 to 7%.

## In process on 32 cores

`experiments/idle_cores.py` samples where the threads are, and how many cores run. With k = 1,000 of 1.6M x 768, on that idle AMD, SuperKMeans took 9.5 and 9.6 s (once 38, on a busy host), and we 14.0 to 15.4.
With [challengers](challengers.md) we took 10.8 to 12.8, for 80 CPU s:

| | seconds | busy cores | why |
|---|---|---|---|
| the pass for challengers | 4.5 | 3 | Each block of 1,365 rows made dozens of small NumPy calls, and each call passes the interpreter's lock among 32 threads. A quarter was making the rotation's signs again |
| checking the rows | 0.7 | 2 | the same, in blocks of 341 rows |
| the first answer and the root | 3.9 | 11 | about 1.3 s is NumPy on one thread, in a dozen places |
| scoring | 0.9 | 24 | |

**Wrong guess:** that one thread read or partitioned the rows. That is 0.1 s. The signs are now kept, and both loops take blocks eight times as large.
With those, and a cheaper first answer, **the job takes 5.8 to 6.2 s (six runs; 6.1 to 7.1 while sampled), which is 0.63 of SuperKMeans, where the aim was 0.5.** The pass for challengers fell to 0.7 s.
Left are the root (2.1 s on 11 cores), the first answer (1.1 on 7), scoring (0.9), and 1.1 s outside the stages, in which checking and hashing the rows still keep only two cores busy.

## What stands in the way

The products of the first level are 55 to 60% of a long pass, and their inner loop runs at the bare rate. Projecting is 8 to 10%, and going on 10 to 12%.

On a Zen 3 with AVX2 a pass of 18.4 s had 11.0 of products, 3.1 of listing and going on, 1.4 of projecting, 0.7 of sifting, 0.7 in the opening and 0.5 of float64. The old pass took 19.5 beside it.

| multiply-adds a second on that Zen 3 | multiplies alone | with their adds | the tile, 4 by 2 | 6 by 2 | 2 by 4 | Winograd's product |
|---|---|---|---|---|---|---|
| a quiet core | 205 | 166 | 149 | 158 | 162 | 175 |
| all cores busy | 204 | 139 to 146 | 107 to 122 | 107 to 123 | 94 to 116 | 83 to 122 |

So 146 dimensions take it 10 s when quiet and 12 to 13 when busy, and no other tile gains when it is busy. Smaller or larger batches and runs, and dearer misses, were no better in three runs each.
Fetching the next run's picks during this one took 0.96 of the time twice and about the same once, and is worth a longer trial. `experiments/amd-knobs.patch` has that, the sweep and those loops.

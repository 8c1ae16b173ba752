# A second round on greedy's speed

## The problem

On 13 machines of 8 cores, 20M rows and k = 50,000 took 12.4 s, of which mergers and the root were over 8. Timing each
native call on saved task inputs showed where a root's 9.7 CPU seconds went: 4.6 in the search for pairs, 1.5 in choosing
which cells each row visits, 1.5 in lazy greedy, 1.0 in keeping every row up to date. The dot products already ran
near the CPU's peak, so the gain had to come from fewer pairs and from the code around them.

Times are CPU seconds on a busy 32-core Xeon, old and new side by side. They vary by a tenth or more.

## Fewer pairs for the same edges

Each row used to visit its nearest cells until it had met a fixed number of sites. The share of all gain that each rule
finds, on 1,000 rows of a real root's input with 200,000 sites:

| sites for each row, on average | 2,000 | 4,000 | 8,000 |
|---|---|---|---|
| the same number for every row | 0.47 | 0.61 | 0.74 |
| cells ranked by a z-score from their spread | 0.44 | 0.58 | 0.73 |
| one threshold on that score for all rows | 0.41 | 0.53 | 0.66 |
| **a margin past the nearest cell, in proportion to the row's cover** | 0.53 | 0.66 | 0.79 |
| that, with five times the training | 0.56 | 0.68 | 0.80 |
| that, with cells of 128 sites instead | 0.61 | 0.73 | 0.84 |

The z-score was expected to win. The plain margin lets a row deep in a cluster stop after a cell or two. All three
improvements are used, and the last graph now takes 4,500 pairs a row instead of 8,000.

Gain found is not value reached. At 4,000 pairs that root kept 0.992 of its old gap over random when the margin left out a
group's variance, 0.997 with it, and 0.999 when heavy rows also looked a little further (by the eighth root of the weight).

Two things went wrong:

- **Hogging.** The outliers of a huge cluster are equally far from all its cells, and spent everyone's pairs. Coverage on
  heavy-tailed data fell from 0.97 to 0.95, and more pairs did not help. Each row is now capped at 3 times the mean, or 1.5
  in the survey. The bisection that this needs gives back part of the saving.
- **Better cells made a worse survey.** At k = 10 the mean of 80 runs fell from 1.048 to 1.040, and a test failed. Our
  reading is that ragged batches overlap, and so shortlist more rivals for each place: gentler damping also cured it. The
  survey keeps its rough cells.

Smaller floors (5/8 of the least pairs) were tried again, and at the root cost 0.02 on noise for no clear saving. But small
mergers live on those floors, and at first got no faster in a whole job: their better cells bought recall that nobody needed.
They now take 3/5 of the floor. For 6.4M rows and k = 50,000:

| | value (random: 4,096,341) | mergers | root |
|---|---|---|---|
| the old greedy | 4,443,621 | 95 | 15.4 |
| new, same floors (two runs) | 4,443,191 | 99, 91 | 12.9, 12.5 |
| **new, 3/5 below the root** | 4,443,648 | 80 | 13.1 |

At k = 1,000 the lower floor saved nothing, and moved the gap by -0.002 in one run.

## Around the dot products

| change | effect |
|---|---|
| The pair search stores a bit for each pair and collects them without a branch. The shift that VNNI needs is undone once for each panel, not for each row, and prefetches are spread over the tiles. | large graphs 8 to 25% faster; tiny dense ones up to a third slower |
| Lazy greedy drops dead edges where the graph is used once. | 40% in the survey, 17% at the root |
| Its shelves are arrays. As linked lists they cost a cache miss for each candidate, on one thread. | the root's lazy greedy on 8 threads: 0.76 to 0.39 s of wall time |
| Mergers do not search again for a site's own row, or for the nearest pick. | 1.8 of a large merger's 6.4 billion pairs for groups; the groups' variance is unchanged |

Running the mergers' first step of k-means on 48 rows a group saved 0.85 of 6.1 s, but widened the groups by 0.4%. The root's
quality hangs on them, so it was dropped.

| task | before (e5ae979) | after |
|---|---|---|
| root, 200,000 candidates and a million groups, k = 50,000 | 8.8 | 7.3 |
| the same with 400,000 candidates | 11.6 | 9.5 |
| root, k = 1,000 | 2.7 | 2.2 |
| merger of 780,000 rows (without the last change above) | 6.3 | 5.1 |
| merger of 65,000 rows | 0.76 | 0.61 |
| leaf of 200,000 rows, one of 32, k = 1,000 | 1.05 | 0.97 |

Peak memory did not move: the root adds about 600 MB to its input. The largest parts are the edges (170 MB) and the bits
that say which cells a row visits (130 MB), and all the threads share in touching those first. About 0.7 s of a large root or
merger is still NumPy on one thread, in dozens of passes of 10 to 50 ms each. A leaf holds the GIL for about 8% of its time,
spread as thinly, which limits one process to about a dozen leaves at once.

## A census

Coverage on 400,000 uniform points in 16 dimensions closed only 0.66 (k = 100) and 0.74 (k = 1,500) of the gap. Each ball
holds about 137 points, and greedy wins by finding the balls that hold more by luck. No sample shows that.

So under a threshold, the root counts the edges of 256 candidates. If their scatter would drown in the survey's sampling
noise, the survey takes all the rows, with no scaffold and many more pairs. That gives 0.91 and 0.95, for 9 CPU
seconds instead of 2. Half the pairs gave 0.89 and 0.93; a longer shortlist gave nothing. Clustered data is not affected.

## Codes that AVX2 can multiply as bytes

With AVX2 only, the search took 1.9 times as long as with VNNI on a Zen 4, and had taken nearly four times on another machine.
Its codes were widened to 16 bits,
because the byte instruction saturates. Whatever replaces that must give the same bits on every CPU.

| codes | instructions for 8 numbers | a number's standard deviation, at 64 dimensions |
|---|---|---|
| up to 127, widened | 8 | 49 |
| up to 63, summed in 32 bits after every two words | 5 | 24 |
| **up to 90, each half of 64 numbers no longer than 181, summed in 16 bits** | 4 | 30 |

Only the last was built. Two products of 90 and 180 fit 16 bits. A sum may wrap on the way, if the whole fits, and by Cauchy and Schwarz it does
when both halves are shorter than the root of 2^15. So the bound on length gives both more precision and fewer instructions than 7 bits would.

One planted test then failed. Its rows are the axes, whose rotated numbers are all 31.47 and all round to 31. Every distance shrank by 3%, so
every pick seemed to serve every row, and 74 of 128 runs missed a topic, where 4 had. A code's scale now gives it the row's true length.
That leaves 22 of 128: all distances tie there, and the last bit decides. The quick panel moved by at most 0.001 on the six jobs compared.

## The loops around them

We recorded the native calls of real tasks and replayed them, old and new in turn. The products were 36% of a leaf's native time and 45% of a merger's.

| change | VNNI | AVX2 |
|---|---|---|
| the new codes: all calls of a leaf of the main job; of a merger | 0.98; 0.97 | 0.70; 0.68 |
| a search by cells keeps its visitors in the lanes, as the dense one does. It had listed pairs and inserted each | 0.44 of that call | 0.46 |
| a full pass down each lane's list of nearest sites, with no early exit | 0.97 to 1.07 | 0.85 |
| pairs: half a tile for a small cell, and prefetches within the tile; 768 dimensions | 0.82 | 0.98 |
| the same at 64, where the products already hid the loads | 0.99 | 0.91 to 0.98 |
| near groups: one pass over the distances for three, and buffers on cache lines | 0.82 | 0.77 |
| Winograd's product for six rows of a strip in eight, at 384 and 768 dimensions | 0.74 to 0.87 | |
| lazy greedy prefetches the rows of the next candidates: taken out | 0.94 to 0.99, within the noise | |

Winograd's product ([exact-scoring.md](exact-scoring.md#levels-and-winograds-product)) needs codes up to 63, on every CPU, though only AMD's
gain. At 64 dimensions we counted a tenth of a tile, since the work after the products already fills the idle ports. So only wider codes pay that price.
Six panel jobs of 128 to 768 dimensions moved by -0.001 to +0.003, for 0.89 of the CPU time.

Packing coarse codes in C++ would save about 0.5% of a wide job, and was left. Swaps were not touched.

# The tree for a large k, on long vectors

## The problem

For k = 50,000 of 3.2M x 768 in 16 partitions, the mergers cost more than exact scoring, and the leaves nearly half as much. The aim was to bring the mergers to under a quarter and the leaves to half.
**Both aims are missed.** The mergers and the root take about half of their time, and the leaves three quarters, for 0.004 of the gain.

We saved one real leaf, merger and root, and profiled each by call with every search's shape. A merger took 33,000 picks and 473,000 rows, of which a seventh were its own. On one core of a busy Xeon with VNNI:

| step | s of 4.8 | pairs | edges |
|---|---|---|---|
| unpacking the rows; axes; their sketch on 192 axes | 0.3; 0.2; 0.6 | | |
| the shortlist: cells; pairs | 0.15; 0.8 | 116M; 274M, of which 9M were measured in full | 1.8M |
| the edges of its 8,000 picks: cells; pairs | 0.4; 1.7 | 119M; 682M, and 3M | 0.8M |
| the rest | 0.6 | | |

**The roofline.** That core multiplies a dense block at 1.1 ns a pair of 192 numbers, and the search ran at 1.5. Measuring a pair by itself takes 35 ns. So the kernel is within 1.4 times of what the products allow,
and only fewer pairs or fewer numbers could give more.

*Gain* is over a random subset, on 100,000 fixed rows, as a share of the job's at 00aea274. Changes that should not matter move it by 0.001. Equal runs on that box differed by a third in CPU time, so we also
counted *work*: seconds at a fixed price for each product, visit and edge. Each figure is one run. *Corpus* is k = 12,500 of 800,000 x 768, *text* k = 10,000 of 402,000 phrases by a quantized MiniLM,
and *long tail* k = 10,000 of 400,000 x 768. `Subspaces` (384) and `Modalities` (768) have k = 8,000 of 400,000.

## What was kept

| change | cost | gain |
|---|---|---|
| **A tight screen on 128 axes.** It passes 0.6 of the pairs at a row's very limit, where it passed 0.95. Tried at 0.4 | mergers' work: corpus 21.7 to 13.8, text 7.9 to 6.1, long tail 8.9 to 8.1 | -0.002, 0, -0.001 |
| **Fewer offers of long vectors,** and a shorter shortlist: 0.7 times as many picks have their edges listed. Tried with a pool of 3.75 k | corpus 27.1 to 21.7, long tail 9.6 to 9.1 | -0.001, +0.001; text +0.004 |
| **A sketch in the leaves** | leaves' work: corpus 10.3 to 7.3, `Modalities` 12.5 to 7.5 | -0.002, -0.001 |
| One of 10,000 leaves makes that sketch from the full codes, and places only the rows that it sends | 2.1 to 2.4 CPU s, now 1.65 to 1.85 | what four leaves add to 12,500 random picks: 1.003. No whole job |
| **Long rows visit 0.73 times as many regions,** but at least 4.5 | the main job's mergers: 294 to 241 CPU s, and 6.7 to 5.6 GB | -0.002. At 64 dimensions with 250 regions: -0.002 and +0.005 |
| Regions follow what a merger can hold, and not a rule that grew with the width | the main job has 32 mergers for 48, and 20M visits for 24M | not tried alone |
| **A sketch in a root that takes the rows,** from k = 2,500 on | see below | |
| A sketch for ranking; the check starts from the edges; axes from the moments ([needless-work.md](needless-work.md)) | ranking 1.7 to 1.1 s, the check 1.55 to 0.5, axes 0.18 to 0.10 | the first 10 to 2,500 picks: 0.95 to 1.05, with no trend |
| Judges go on to the root in the two bits that they came in | 38 MB of the root's 450, by arithmetic | the same bits |

The gauge of a leaf that sends nearly all its rows came from the same shelf, and was not measured again.

**Why a tight screen costs so little.** A pair at the limit gains nothing, and nearer ones pass far more surely. With the loose screen, twelve pairs passed on 128 axes for each edge, so it paid to use 192.
At 0.15 the corpus lost 0.002 more, for a twentieth less work.

| the root alone, for filtered or small jobs | CPU s: before; after | gain |
|---|---|---|
| corpus, k = 10,000 of 28,000 | 5.2; 2.9 | 0.999 |
| corpus, k = 10,000 of 120,000 | 27; 13 | 0.992 |
| corpus, k = 5,000 of 250,000, from core-sets | 34; 17 | 0.993 |
| k = 5,000 of 80,000 or 100,000: text | 6.6; 4.7 | 0.993 |
| `Modalities` | 11.0; 7.8 | 0.995 |
| long tail | 8.5; 5.1 | 0.989 |

A loose screen there won back up to 0.005, and gave up half of the saving.

## Where it ended

The tree's tasks alone, in CPU seconds on five cores of that busy Xeon. The first job ran twice after the changes, and once between those as it was before. The others ran once each.

| before; after | leaves | mergers | root | pulled by mergers; the root, MB | gain |
|---|---|---|---|---|---|
| k = 50,000 of 3.2M x 768, VNNI | 120; 90 and 93 | 323; 160 and 156 | 7.0; 3.8 and 3.8 | 7,543 to 5,555; 451 to 410 | 0.996 |
| k = 12,500 of 800,000 x 768, AVX2 | 61; 43 | 110; 62 | 7.8; 3.7 | 1,404; 176 to 145 | 0.995 |
| the same, AMX | 29; 22 | 64; 37 | 4.6; 2.6 | | |

The second job's root got 10.1M edges for 8.3M, probably because ceilings that are found on a sketch lie higher.

On an idle AMD EPYC of 32 cores, before the fewer visits, the first job's leaves took 96 to 145 CPU s for 134 to 146, its mergers 287 to 294 for 404 to 487, and its root 2.9 to 3.2 for 7.5 to 8.3.
We did not record whether it had VNNI.

Of the panel, these jobs ran beside 00aea274. All but the last two are held out. The rest of the panel was not compared.

| gain | job |
|---|---|
| 1.000 | `boilerplate-k10000`, `clips-k25000`, `folded-filter`, `subspaces-k30000`, `taxonomy256-k15000`. They have up to 256 dimensions, and are no quicker |
| 0.995; 0.992 | `activations-k8000`; `modalities-k20000` |
| 0.995; 1.002 | `tail384-k25000`; `tail384-k4000` |

## A cliff, and its guard

With a sketch in the leaves, `Subspaces` fell to **0.94**, and its root got eight times the edges. In a root that takes the rows it fell to 0.90 with the loose screen, and only to 0.996 with the tight one.
Its rare topics suit no cell. On the full codes they [gather in one](the-last-savings.md#open-one-cell-for-all-lone-rows), which every row visits, so that the search is nearly exact. A sketch seems to scatter them.

**Wrong guesses:** that the search for ceilings had missed (it was within 2% of the exact one), and that such data has little variance on its main axes (0.53, beside 0.51 for `Activations` and 0.60 for the corpus).
What tells them apart is the crowded cell itself. Of 128 cells the largest holds 0.44 to 0.52 of such rows, and at most 0.09 in ten other sets. `sketched_if_safe` looks at that. Mergers need no guard, since their ceilings are given.

Fewer offers lost 0.006 on a long tail of 64 numbers, and either half of that change lost about as much. So short vectors keep the old numbers.

## What failed

| tried | saves | gain |
|---|---|---|
| The shortlist on the sketch alone, with no pair measured | a quarter to a third of the mergers | corpus -0.006, text -0.005, **long tail -0.035** |
| Visits by the ceiling, again. In one merger 0.78 of the visits kept as much of the edges' gain | | with 0.7 of the visits -0.008, where the plain rule loses 0.007 |
| Cells by a ceiling that is drawn halfway to the median | nothing | 0 |
| Twice the cells, and more rounds of k-means. In one merger they needed 0.7 of the pairs | nothing in whole jobs | 0 |
| Each pick in two cells (SOAR), in one merger | 0.8 of the pairs on the corpus, nothing on text | not built |
| Cells of the picks that a row met in the first search; skipping rows that met none | nothing: those rows are three quarters of all, and have a fifth of the gain | |
| The frame's cells for the merger's search | nothing: they need five times the pairs | |
| Ceilings from four picks, or from four times the pairs; rows in 4 bits | nothing | -0.001, 0, +0.001 |
| Ceilings at a depth of 1.2; 0.6, not 2.5 | a quarter to a third; up to two fifths | corpus +0.002, -0.016; text -0.006, -0.031 |
| A third of the leaves' pairs | a fifth of the leaves | -0.017 |
| 125 candidates a pick, not 250 (k = 2,500 of 10M x 64, 250 leaves) | half of the picks' bytes | -0.007 |
| A third of the effort for the root's rough picks | a sixth | 0 to -0.011 |

**Wrong guess:** that the search waits for memory, since each row comes from there for each of its 40 visits. `experiments/pairs-in-bands.patch` keeps a range of rows in the cache while it meets many cells.
The two searches took 0.99 s for 0.90, and 1.53 for 1.67 with a tenth fewer pairs. At 64 dimensions both took a tenth longer. That Xeon has 300 MB of cache, and the patch was not timed on a CPU with less.

## What stands in the way

Nearly every number trades at the same rate: a tenth of the mergers' time for 0.0015 of the gain. Little can be bought back: a pool of 5 k gains 0.004, and so does sending every row, and each costs what it buys.
The edges that a row finds grow only with the logarithm of its pairs: 0.75, 0.86 and 0.96 of their gain for 1.2, 5 and 20% of a region's picks. So another factor of two would cost about 0.01 to 0.02.

Not built:

- Leaves could send the sketch with each row. That saves a seventh of a merger on one box, and adds half to the sample's bytes, which are what a large cluster waits for.
- Mergers could keep the rows packed. That would more than halve their memory.
- Picks travel with their stored vectors, which is 19 GB to the mergers at full size and 270 MB to the root. The first leaf's finalist is 77 MB more. Only the winners need them, but fetching those is another exchange.
- A leaf that samples all its rows spends a fifth of its time on routing them, at 2,048 cells of 384 numbers.
- Under `coverage` one task may still read every kept row.

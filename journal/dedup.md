# Jobs with a verdict on every row: dedup and match

## The problem

`select` ends in one task and at most 200,000 picks. Dropping near copies keeps most of 2B rows, so neither a task nor a coordinator may see the answer.

## Where the answer lives

| Option | Why, or why not |
|---|---|
| A query that streams, as assignments do | A broken download would run a ten-minute shuffle again |
| An unnamed annotation | Needs a `write` token, and a seal |
| **Files of the job, which the nodes write** | Chosen. Expiry, quotas, repair and purges already know a job's files. There are at most 2,000 for `dedup` |

The rows to match against are files of the job too. A client sends them in pieces once the job exists, so a `read` token is enough and nothing is left if it dies.
Another collection is cut into such pieces by a job of its own, so no task reads two snapshots. The price is three copies of up to 8 GiB.

## The method of dedup

Rows go to k-means regions and visit up to three more. Each region runs greedy set cover on its own rows, and offers picks. Each row takes its best offer, and whatever is taken is kept.
Only that last step, and an exact cosine for each offer, carry the promise. Codes, the map and the piles change only how many rows stay.

- **Regions have at least 4,096 rows,** where √n would be 550 for 300,000. The int8 kernels leave room for that, and there are fewer borders. Other sizes were not measured.
- **Greedy runs in waves.** A site that beats every rival for each of its points is picked at once, so NumPy is enough.
- **Memory follows the rows.** If a region has over 32 pairs a row, only its first few candidates are tried, the best half by gain is taken, and the rest go round again.
- **A host hears of its guest,** since visits are often one way. Its gain alone was not measured.
- **Rows travel by their number in the snapshot,** so the verdicts do not depend on the partitions.

The first guess was that a pile is worth taking out once it fills two regions. That was wrong: a ball of a region's size lies across many, and each covered its own part.
Rows kept, by the size from which the sample makes a pile:

| Data, threshold | One region | 2 regions | 1/4 | **1/32 (8 sampled rows)** |
|---|---|---|---|---|
| Fashion-MNIST pixels, 70,000, 0.9 | 15,238 | 15,979 | 15,715 | 15,356 |
| the same, 0.95 | 30,885 | 31,124 | 30,927 | 30,860 |
| the same, 0.98 | 56,627 | 56,731 | 56,731 | 56,751 |
| Gaussian, 100,000 x 24, 0.5 | 682 | 1,869 | 1,869 | 949 |
| the same, 0.65 | 8,911 | 15,819 | 15,819 | 15,819 |
| the same, 0.75 | 68,384 | 73,735 | 73,735 | 73,735 |

**So regions miss 1.2 of greedy,** by 1.78 at worst here. With no clusters, a row's 20 neighbours live in 20 regions, and no region sees the gain of a pick.
A star whose hub is not in the sample should fail likewise. The test of such a threshold checks the cover and a loose size, and not 1.2.

A chain seemed to miss too, 370 against 267. That yardstick broke ties in the chain's order, which is optimal. With random ties greedy keeps 362.

The estimate of the copies left first took each row's four nearest probes, and said 31 where there were 109. Rows with four now get a second look, at 32.

## Times

docs/dedup.md has the comparison with SemDeDup (√n clusters, 20 steps): a fifth of its CPU time, in three runs each. CPU seconds for a million rows of 64 numbers, one run each:

| Rows | piles | route | probe | cover | choose | all |
|---|---|---|---|---|---|---|
| 1M | 1.1 | 1.1 | 1.8 | 7.8 | 0.4 | 12.5 |
| 4M | 0.7 | 1.4 | 1.4 | 7.5 | 0.5 | 11.7 |
| 10M | 0.3 | 1.9 | 1.4 | 8.3 | 0.6 | 12.6 |

Seconds on three nodes and three cores that other work shared, over three runs. `match` is against 10,000 rows, and the answer is fetched:

| | in process | Python | command | HTTP |
|---|---|---|---|---|
| `dedup`, 10,000 | 0.11 to 0.19 | 0.36 to 0.47 | 0.97 to 1.02 | 0.32 to 0.35 |
| `dedup`, 500,000 | 6.7 to 8.4 | 7.1 to 8.3 | 8.6 to 11.3 | 10.2 to 14.8 |
| `match`, 10,000 | 0.04 to 0.06 | 0.32 to 1.2 | 1.9 to 2.2 | 0.55 to 0.67 |
| `match`, 500,000 | 1.7 to 2.1 | 1.3 to 3.1 | 2.2 to 3.6 | 1.2 to 2.8 |

**A prediction for 2B x 768 on 6,400 cores, which was not run.** A row meets 45,000 centres, up to 180,000 rows and up to 34,000 heads and probes. At the 4.4 ns a pair of `cover` on 500,000 x 768, that is 6 minutes.
Up to 12 TB travel, and the piles and the map are one task each, of perhaps a minute. `match` against 500,000 rows, scaled from 10,000: 3 minutes with `--above`, and 10 with `--top`.

## A fault

A merge changed how outputs are named in one of two places, and jobs then made their last stage again for ever. An output that is missing four times now counts as a failure, and so has a time limit.

## One region, where borders cost too much

| Option | Why, or why not |
|---|---|
| Greedy on the edges of many regions, as [downsampling](downsample.md) does | It would still lack the pairs that no region saw. By a rough estimate 1.3 is left, and every offer needs an exact cosine. Not built |
| Larger regions for everyone | Four times the CPU time or more, on data that loses 1% |
| **Predict the loss, and use one region if it is over 1.15** | Chosen, for up to 2^43 multiplications: 370,000 rows of 64 numbers, or 150,000 of 384 |

The probes already meet all rows, so `probe` now runs before `route`, and counts each probe's copies at home and elsewhere. The formula was set before these runs, on 100,000 rows (the images 70,000):

| Data, threshold | Predicted | Regions against one | CPU s |
|---|---|---|---|
| Gaussian x 24: 0.5, 0.65, 0.72, 0.75 | 1.25, 2.04, 1.22, 1.06 | 1.11, 1.75, 1.29, 1.08 | 1 to 2, against 4 to 8 |
| MiniLM: 0.5, 0.7, 0.85 | 1.33, 1.04, 1.00 | 1.20, 1.03, 1.00 | 4, against 15 to 53 |
| ResNet-18: 0.8, 0.9 | 1.09, 1.01 | 1.12, 1.02 | 3, against 12 to 18 |
| The corpus x 64: 0.5, 0.7 | 1.74, 1.03 | 1.46, 1.03 | 2, against 5 to 15 |

There each pile counted as 1.4. That would send tight, separate piles to one task for nothing, so a pile now counts by how many of the piles' rows are near two heads. **Larger inputs still miss 1.2.**

## At scale

On 52 one-core machines, 130M x 64 took 144 s and 3,800 CPU s at 0.95, and `match` 4.8 s. `cover` had 91 s, `route` 17 and `choose` 12. The piles took 0.7 s and the map 2.5 s.

So those two stay single tasks. The piles look at 131,072 rows at most. The map's cost grew as the sample times the centres. From 4,096 centres on, a step of k-means now tries only the 16 nearest cells of 64 centres.
By count that is a twenty-fifth of the pairs at 2B rows. Its effect on the map's quality was not measured by itself.

Running the real driver over the plans for 2B rows on 800 machines, with made-up reports, showed three faults. A hop put 1.5 GB through each cell, so cells now have about 200 MB. `settle` called 784 machines, so the claims take a hop.
And `downsample` made each of its hops twice. Now no task calls over 57 machines or asks for over 1.4 GB.

## A second attempt at low thresholds

All figures are from one run each. First, would one greedy on the pairs that the regions see do? The table has the share of all pairs of copies that either row's home sees, and the rows kept against exact greedy. There are 250 regions:

| Data, threshold | 4 visits | 8 | 16 | 32 |
|---|---|---|---|---|
| Gaussian, 100,000 x 24, 0.65 | 0.54: 1.69 | 0.74: 1.29 | 0.89: 1.10 | 0.97: 1.02 |
| Gaussian, 100,000 x 64, 0.43 | 0.31: 2.76 | 0.46: 1.93 | 0.64: 1.44 | 0.82: 1.18 |
| MiniLM, 80,000, 0.5 | 0.88: 1.27 | 0.94: 1.14 | 0.97: 1.07 | 0.99: 1.03 |

So the estimate of 1.3 above was too kind. To reach 1.2, over four fifths of the pairs of copies must be found, which on noise of 64 numbers took an eighth of all pairs, and one task must then hold them.
That is little better than one task with the rows. So that task was made to take more.

It had a fault of its own. Where pairs pass its room, `cover` tries only the first uncovered rows. `cover_all` instead lets a sixth of all rows *count* their uncovered copies, which lists no pair, on a sample if they are many.
Only the best list theirs, and greedy covers an eighth of the rows before the next turn. Rows kept against exact greedy:

| Data, threshold | Copies a row | `cover` | Batches, 12 tried for a pick | 24 | Counts, an eighth tried | a quarter |
|---|---|---|---|---|---|---|
| Gaussian, 60,000 x 24, 0.5 | 328 | 1.11 | 1.27 | 1.24 | 1.02 | 1.01 |
| the same, 0.63 | 23 | 1.14 | 1.15 | 1.07 | 1.01 | 1.00 |
| MiniLM, 40,000, 0.35 | 284 | 1.23 | 1.76 | 1.47 | 1.03 | 1.02 |
| the same, 0.5 | 20 | 1.00 | 1.06 | 1.02 | 1.01 | 1.00 |

Stochastic greedy in batches was the first guess, and lost: the rivals for a pick must grow with its copies.

The pairs that are held no longer grow with the rows, so one region now takes up to 2^48 multiplications and 3 GB, which is 1.7M rows of 64 float32 numbers, or 210,000 of 768. Whole jobs on Gaussian rows of 24 numbers:

| Rows, threshold | Kept before | now | CPU s before | now |
|---|---|---|---|---|
| 400,000, 0.5 | 1,069 | 790 | 5 | 29 |
| the same, with `--prefer` | 2,167 | 1,171 | 6 | 15 |
| 600,000, 0.71 | 122,201 | 49,022 | 10 | 141 |

A few very large regions would not do for more rows. On 200,000 x 24 at 0.69, two kept 1.21 times as many as one, eight 1.54 times, and the usual 48 kept 2.03 times.

That task [no longer holds the rows](bugs/dedup-one-region-refused.md), and takes more of them. On 500,000 rows of the corpus and of boilerplate, at 0.8 and 0.95, the counts and the times are unchanged.
**Larger inputs still miss 1.2,** and the last line shows that the miss grows with the rows. `test_such_a_threshold_keeps_nearly_as_few_as_greedy` is still expected to fail.

## One greedy on the regions' edges

A prototype let the visitors of a region meet each other too, and sent each row's eight best edges in each region to one greedy. The table has rows kept against exact greedy, from one run each, with √n regions.

| Data, threshold | Greedy keeps | Today | With edges, 4 visits | 6 visits |
|---|---|---|---|---|
| 600,000 phrases by MiniLM, 0.68 | 39% | 1.21 | 1.06 | 1.03 |
| the same, 0.58 | 13% | 1.67 | 1.19 | 1.10 |
| 70,000 images by DINOv2, 0.9 | 14% | 1.24 | 1.01 | 1.01 |
| 100,000 synthetic documents, 0.55 | 27% | 1.58 | 1.25 | 1.14 |
| noise x 64, 0.43 | 9% | 4.40 | 2.02 | 1.46 |

So 1.15 on real embeddings takes both the edges and six visits. It is not in the product, because these parts are missing:

- That greedy took 0.3 to 1.1 s for a million rows in memory. At 2B rows its edges must be spilled and streamed, and no task has scratch files yet.
- Its picks must go back to the regions for exact cosines, and the offers then to `choose` and `settle`. That is a round more than today, unless each edge carries its exact cosine.
- `borders.cost_too_much` would have to run at every size, so that jobs at high thresholds do not pay for the further visits.

Noise cannot be cured in this way. If each random row goes to r cells that each hold a share m of the rows, at most r m^((1 - c) / (1 + c)) of the pairs with cosine c meet. A row may be dropped only for a pair that was seen.

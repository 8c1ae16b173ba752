# One search for the whole tree

## The problem

Version 2's tree was tuned on `bench.corpus`. On long tails of topics it kept 0.26 to 0.73 of the gain over random that 0.1.0 had, and
nobody saw it: the quality suite had no large k on millions of rows, so that route had met one data set
([judging-the-tree.md](judging-the-tree.md)). It had also grown to seven routes, and to five ways of finishing a greedy (phases, settling,
the polish, a refined root, a root of edges), each with its numbers.

Figures are gain over random, as a share of the better release's, unless said. They come from one seed, on a box that five other jobs shared. CPU seconds
there were up to twice a quiet machine's, so compare them only within a table.

## Why it collapsed

We found four causes. The first was known.

| cause | seen by | cure |
|---|---|---|
| A merger started its own rows at a guessed loss, so a small topic's first pick looked poor | turning it off: 0.22 to 0.92 | guesses stay, as *ceilings*, but every level checks what they promised |
| The frame centred each cell on its nearest third. On topics one cell then drew 57,710 of 200,000 rows, and recall stopped at 0.61 whatever was spent | the trial of cells below | centres are stretched back out to their rows, and use all of them |
| Ceilings were extrapolated from 1,024 picks, by one factor that the rows of small topics dominated | 4 edges a row where 6 were due; doubling the depth gave 1.3 times the edges and 0.07 of the gap | 12,500 picks through cells, and a median of the steps from rank to rank: 0.89 to 0.99 |
| With 32 rows a pick, the leaves dropped half of the candidates, which they could not judge | greedy on all rows, over only the leaves' picks, did no better than the tree | they send at least 32 for each pick |

## The designs

| design | worst job | verdict |
|---|---|---|
| Version 2 (8bbf326): 7 routes, 4,865 lines in `greedy/`, `tree/` and the plan | 0.26 | |
| The same with the guess off (9187663) | about 0.92 on the two known cases | landed first, as a stopgap |
| An unbiased graph: each row's loss in bands, the higher ones on ever fewer rows | not built | Half of a leaf's picks would be decided by a band with eight edges a candidate. Ignoring the bands is *better* on smooth data, as it looks ahead |
| A fixed number of nearest candidates for each row, in place of ceilings | not built | Selecting them costs about 50 ns an edge against 6, and a clump of near copies would hide a hub |
| **Ceilings, and a check of the rows left far above them** | 0.83, a job on which version 2 is no better; then 0.96 | chosen: 4 routes, about 4,200 lines |

The check is one function. A root with the demand applies it to the rows that no pick reached. A merger applies it to its region's rows, and adds
what each offer gains above the ceilings to its worth, which is what cuts the pool. The root of edges has no rows, so each offer stands for those around it.

Once the root of edges was safe, the root with the sample was no longer needed after regional mergers. That removed a route, and took the root at
k = 2,500 from 21 CPU s to 2.5.

## Cells

Share of a row's gain, over its 32 nearest, that a search finds. 200,000 rows, and 1,500 or 4,000 pairs a row.

| cells | `bench.corpus`, 64 | topics, 64 | topics, 384 | corpus, 768 |
|---|---|---|---|---|
| 512 | 0.42, 0.58 | 0.56, 0.73 | 0.65, 0.75 | 0.48, 0.56 |
| 512, centred on the nearer half | 0.43, 0.58 | 0.56, 0.69 | 0.61, 0.61 | 0.47, 0.57 |
| 1,024 | 0.49, 0.65 | 0.68, 0.81 | 0.79, 0.87 | 0.61, 0.69 |
| 1,024, stretched | 0.50, 0.66 | 0.68, 0.80 | 0.84, 0.91 | 0.66, 0.73 |
| 2,048, stretched | 0.61, 0.75 | 0.78, 0.88 | 0.93, 0.96 | 0.80, 0.83 |

A fixed number of cells for each row did as well as version 2's margin, better on the corpus and worse on topics. So its kernel, with a bisection and a
bit for each cell and row, is gone, and a row's cells are just its nearest centres.

Ward's order of the frame now joins a sixth of the cells in each round, in place of one pair at a time. A frame of 8,192 cells takes 9 CPU s, and 3 s on 8 busy threads.

## One machine

Against version 2, on 100,000 to 200,000 rows.

| after the shortlist | corpus, k = 10,000 | topics, 2,500 | 16 uniform dimensions, 2,000 | wide blobs, 1,000 |
|---|---|---|---|---|
| greedy and swaps on one graph | 0.95 | 0.96 | 0.86 | 0.84 |
| the same, with candidates near the means added to that graph | 0.92 | 0.96 | 0.79 | 0.90 |
| a shortlist of 2 k, with those candidates, on one denser graph | 0.96 | 0.98 | 0.90 | 0.98 |
| **greedy; then swaps on a second graph, of its picks, their rivals and those candidates** | 0.97 to 0.98 | 0.99 | 0.93 | 0.96 |

**Wrong guess:** that a longer list is better. A shorter one won whenever the pairs were fixed, because the last graph must miss few pairs.

Swaps under ceilings are dangerous. On near copies, two passes gave 0.89 and five gave 0.40: each removal of a cluster's pick looked cheap, since the ceiling
promised the rest. So the check also follows the swaps.

Version 2's census, for `coverage` on data so even that only luck tells candidates apart, is gone. On 16 uniform dimensions that costs 0.28 of its gain, for
a tenth of the time. A later check with k = 10 on 60,000 such rows gave 0.79 to 0.93, and no loss on 12,000 or 200,000. The panel has no such job, and real embeddings showed no loss.

## The tree

| change | where | effect |
|---|---|---|
| Candidates near the means, in mergers too | corpus and topics, 6.4M | none, for a third more time. Removed |
| A merger's rows visit cells by their ceilings | corpus | none, for a third more time. Removed |
| Gains in 16 bits, not 8 | near copies, topics | none. **Wrong guess:** that rounding made second picks look good. Removed |
| A ceiling from the second nearest pick, not the mean of two | topics, 384 | -0.02: a missed edge then makes a duplicate look better |
| Rows visit until 85% meet their nearest pick; 97% | topics, 384 | -0.04; 0 against a fixed 6 visits, for a quarter less traffic |
| A sample of half the rows; of all | near copies, 1.5M | 0.95; 1.00. Up to 2M rows are now all sent |
| Twice the pairs in mergers, where a pick has under 64 rows | sentences; topics, 384 | +0.012; +0.02, for nearly twice their time |
| 2,200 pairs a row at 16 leaves, not 1,100 | corpus, k = 2,500 | +0.025 |
| A pool of 3.2 k, not 2.5 k | 100,000 topics, k = 20,000 | +0.03; on the corpus +0.002 |
| Coarser shelves in the first cuts | corpus, k = 100 | no time saved. Removed |

A merger with too many edges first lowered its rows' limits. A region of one huge family of copies then sent no edges at all, and the job lost a fifth. It now thins the rows.

The main job, estimated on a million rows, where 0.1.0's exact value is 140,930,164:

| visits, ceiling depth, merger's pairs, pool | value | GB | edges |
|---|---|---|---|
| 9, 3, 6,000, 3 k | 140,927,446 | 6.8 | 56M |
| 9, 3, 6,000, 2.4 k | 140,900,693 | 6.8 | 46M |
| 9, 3, 3,000, 2.4 k | 140,854,053 | 6.8 | 46M |
| 11, 2, 12,000, 3 k, and a frame fitted to twice the rows | 141,023,066 | 7.5 | 44M |
| the same with 24,000 and 2.4 k | 141,013,174 | 7.5 | 36M |
| **11, 2, 10,000, 3.5 k** | 141,015,997 | 7.5 | 49M |
## Long vectors

The trials had suggested one narrow space for the whole tree, with a second run of all leaves if any needed full width. We narrowed only what is rough
anyway: a leaf's greedy, the routing and, at first, a merger's shortlist. Each task decides alone, nothing on the wire changes, and offers are measured at full width.

| allowed regret | corpus, 768: gain, leaves' and mergers' CPU s | sentences, 384 |
|---|---|---|
| none | 0.1040, 44, 128 | 0.0500, 14, 93 |
| 0.1 | 0.1033, 24, 118 | 0.0500, 12, 99 |
| 0.25 | 0.1032, 23, 85 | 0.0499, 11, 83 |

**Wrong guess:** that two data sets settled it. On the panel, 0.1 cost 0.05 on wide blobs with given points, and 0.023 on a long tail of 384 dimensions.
So mergers no longer narrow, which had saved them under a tenth, and leaves allow 0.05.

The mergers' last graph is now most of the search at 768 dimensions, and the next thing to make cheaper.

## Half of greedy

| hole | cure |
|---|---|
| A leaf with no weight found nothing to gain, and dropped its hubs | Leaves report their heaviest rows. If those hold most of the demand, it goes to the leaves, as a target does |
| A target's leaf took 5,500 anchors as picked, and sent 500 | No anchors. The stand-ins are k real candidates, which the root receives |
| Made-up spokes took their spread from the gap between two domains | Each takes it from its hub's neighbours. The margin suits those that leave their region, so an easy majority cannot hide the rest |
| Given points made every job look unsafe | Their value counts. The search for hubs is now one more list of candidates, where it was a second search |

A search over 280 drawn instances, on a seed we had not used, then found three more, all under a narrow `rbf`. They gave 0.17, 0.40 and 0.44, and now give 1.0.

| hole | cure |
|---|---|
| Under `rbf` every pair scores something, so faint edges filled a merger's room and it thinned the hubs' rows | The search for hubs lists only edges within the hubs' radius |
| The trial for a row's bits looked at its nearest pick, which was far, so coarse codes passed. At a hub's distance they blurred the score | The trial is made at that radius |

A quarter of the leaves' budget, where they search for hubs under `coverage`, was tried and taken back.

Under a threshold, version 2 searched leniently in int8, sampled its own doubts, and searched again in float32. Now the few edges near the threshold are measured again.

We first dropped the fallback in which rows visit fewer regions when memory is short, as thinning them seemed to do the same. It does not: at the
same memory, stars of three gave 0.39 with thinning and 0.72 with fewer visits.

## Not done

- **Wrong guess:** that the panel's CPU times, a median 0.6 of version 2's stored ones, meant a faster job. Those were stored on a busy box. The held-out half,
  stored on quiet machines and run on a busy one, says 1.27. Taking turns on a quiet cluster gave 0.98 at 64 dimensions and 1.07 at 768. [cheaper-search.md](cheaper-search.md) goes on from there.
- A leaf scores given points before scoring does so again. Passing the first pass on would halve that.
- k = 10 on wide blobs reaches 0.83 of 0.1.0, as version 2 did. What a pick gains there is the luck of all 400,000 rows, and the leaves have dropped five candidates in six.

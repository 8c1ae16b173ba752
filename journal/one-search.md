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

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Routes

A small k first tries the route by challengers. In any other job, and if that route declines, each leaf reports its counts and sums. The plan then chooses one route from the totals (`jobs/select/route.py`), and gives its
`reason` in the result's `trace`.

| route | when | rounds |
|---|---|---|
| by challengers | The objective is `cosine` or `rbf`, k is at most 2,000, and the eligible rows are too many for `direct`, and about 500 for each pick or more. The request has no target, `--avoid`, `--min-gain` or `--routing hash` | 3 |
| direct | The job has at most a million eligible rows (fewer above 134 dimensions), and the root takes them all. Or the leaves' picks and sample come to at most 500,000, as for k up to about 500 (250 under `coverage`), and it takes those. Neither may pass `--merge-capacity`, or 3 GB | 2 |
| for a target | The request has one, or weights or given points leave most of the demand in a few rows. A sample of it goes to every leaf, whose picks go to the root. A large target may go by region instead | 3 |
| pools | The objective is `cosine`, k is at most 500 (1,000 from 256 dimensions on), and leaves have under 2,048 eligible rows. They send those as they are. Each *pool* takes about 16,000 of them and acts as one leaf, and the root takes the pools' core-sets. The request has no weights, given points, target, `--avoid` or `--min-gain` | 3 |
| by region | any other job | 3 |
| by hash | any other job, with `--routing hash` | 3 |

### One machine's greedy

Up to 2,048 points get exact greedy. Ties go to the heavier point, and then by an order that the seed decides.

For more, comparing all pairs is too slow. But once t picks are made, only about one pair in t is still an edge. So every level
works as if the picks were nearly complete, with these steps. Each finds its edges through k-means cells. A row visits
the cells that are near for its ceiling, and no more than a trial shows to hold most edges.

| step | what it does | leaf | merger | root with demand |
|---|---|---|---|---|
| shortlist | Runs greedy on a sample of the demand that stand-ins, or ceilings, already serve. A pick takes only part of its gain, so each place draws several rivals | yes | yes | yes |
| greedy below ceilings | Picks from the shortlist, on all edges below the ceilings | | yes | yes |
| check | A ceiling is only a promise, and a tight cluster can seem served with no pick at all. Rows that are left far above theirs get picks, in place of the weakest | | yes | yes |
| swaps | Replaces a pick whenever that raises the value, by a rival, a candidate near the mean of a pick's rows, or one that is drawn by the loss that is left | | | yes |

Up to k = 300 edges are so many that summing a candidate's gains is far cheaper than listing them. So the candidates first *race*: those nearest to
the centres of some cells are tried on ever larger samples, and the best of each cell go on to the shortlist. The root also takes two more turns of swaps, each
with a new race and three steps of k-means.

### Leaves

A partition is a range of a keyed hash of the ID, so every share is a uniform sample, whatever order the data came in.
If shares were sources, each would prefer its own topics and none would see what is common to all.

**Picks.** A leaf runs stochastic greedy: up to k/3 stand-ins, then the shortlist. Together the leaves send 32 to 250 picks for each of the k, and
at least 65,536, with their stored vectors. From k = 20,000 on, a large leaf that sends at most one row in 128 first cuts its rows to a sixteenth, by a rough search.

**Demand.** Apart from that, it draws rows by weight times loss. Together the leaves send 150 to 800 for each pick, from 131,072 to
16 million, and fewer from a small snapshot. Under `coverage` they send twice as many, up to 2 million. They travel in 2, 4 or 8 bits a number or as float32, whichever a trial shows to be fine enough.
Each has a ceiling, from its distance to the leaf's picks.

So traffic follows k, and not the number of rows.

**Few rows.** If a filter leaves a leaf so few rows that the root is nearly sure to take all, the leaf sends only those, and runs no greedy. If the totals then
prove too large for the root, the leaves run again before anything has travelled, as the stage `leaf.full`. That is rare below a thousand partitions. With 10,000 it befalls
jobs with up to 1.3 times the rows that the root takes, or twice as many at 768 dimensions.

### By region

A pick goes to its region's merger. A sampled row goes there too, and visits the regions nearby, on average the square
root of their number and at most 11. From 384 dimensions on, it visits up to a quarter fewer. A region with too many picks, or too much work, is split by leaves, which splits it at random.
There are up to 256 regions. Past 3,000 partitions there is up to one for every twelve, and at most 768.
Rows that `--avoid` bars visit every region if they hold much of the demand, since their best picks may lie anywhere.

Each offer comes with its edges, less the faint half of them if a pick has 128 sampled rows or more. Past 2.5 million sampled rows, so go those that an earlier offer of its merger clearly beats. A row has the same number in every region, so the root sees where offers overlap across borders, and
its greedy needs no vectors. It takes the 3.5 k offers that are worth most, and 1,024 more. An offer's worth includes what it gains
its region's rows above their ceilings, so a cluster that is easy to serve is not cut. The root then makes the check, with each offer in
place of the rows around it, and first tries the picks that share its edges. With up to 2.5 million sampled rows, swaps come before the check.

### By hash

This is the tree of the literature, on the same core-sets. Each pick goes to a random merger, and every merger and the root judge on the
whole sample. That takes more time and memory. It needs a capacity of about 1.12 k √partitions.

### In pieces

No merger or root is given more than 3 GB, unless k or the given points need it.
It takes so few picks that each has room for four sampled rows. If
more rows come, it pulls them a few leaves at a time, and each goes with its nearest candidate. Only the candidates with the most rows give some up, and
those that stay weigh as much as all did. So a small hub keeps its rows. The trace's `reason` then says "in pieces".

In a search for hubs, a leaf sends each row once if it has no room for all the visits, or a row would visit more than 16 regions and a third of all.
Every merger then reads them all, and finds its own visitors.

For `--min-gain` the root runs the mergers itself, up to eight at a time. That frees their round for scoring what stays.

### The best set seen

The root's set, the mergers' best k offers (by hash, the first merger's) and the first leaf's own k picks are all
*finalists*. They are compared on 65,536 rows that were drawn apart from the sample. One is dropped unscored only if it is
worse by four standard errors, which befalls a better set about once in 30,000 times. The others are scored exactly, and
`finalist` names the winner.

Up to k = 2,048 the root by region also runs greedy on its offers for those rows. That set, `judged`, is scored too if it gains 1% more there than the others.

Then the first 10, 100, 1,000 and 3,000 picks are chosen anew from the k, on those rows. Past the first 100 they come from the 8,000 picks that gained most. So the head of the list is a good short list.

### Idle picks

Under `coverage` the root then reads the rows that the leaves have kept, in pieces, until it has seen each pick gain something, exactly. The places of picks that gain nothing go to
rows that no pick covers, or to candidates that cover those.
Without weights it also stops once it holds 2 k uncovered rows, and the picks not yet seen to gain can be expected to have under a ten-thousandth of the
gain. Those count as idle. With weights, or if few rows are uncovered, one task may read and score every kept row.
While a pick is idle, it compares each uncovered row that may not be picked with all candidates, which takes long if both are very many.
It checks the rows that it would add against those to avoid.

If picks are still idle in a group that one task holds whole, the group gets the picks that `cosine` would make, provided that they cover as much. Otherwise only the idle picks' places are filled by `cosine`.
In a group of over 1,024 rows this is done for at most 64 picks.

### Half of greedy

Each leaf tries its own k picks on rows that it held out. Say that they earn a share *e* of what the given points leave to gain.

- No point scores more than 1. So with *e* above 0.56, half of greedy is safe.
- Under `cosine` and `rbf` a cluster's average member earns the square of what any other point would, so no set earns
  much more than √*e*. There *e* above 0.32 is safe, or up to 0.4 beside given points.

When it is safe, only quality limits the cuts. Otherwise the trace's `reason` says "hubs are searched for", and:

| | then |
|---|---|
| the sample | grows until a hub has 48 rows in it, or is every row |
| a leaf in which a hub would have 5 rows | also sends every candidate that its counts do not show to fall short |
| any other leaf | sends every row as a candidate |
| a sampled row | visits enough regions, and cells within each, that four in five made-up neighbours across a border meet their hub. That includes its like beyond a gap, as from another source |
| a search within a task | also compares some rows with every candidate, and widens until four in five real rows of the best candidates meet them |
| under `coverage` | rows travel unrounded |
| a merger, and the root | take every offer that gains as much as an average pick, on top of the usual number: up to 3 k from one merger, whatever the capacity |

Under `cosine` and `rbf`, given points may leave the rows a mean score above 0.32. A hub then lies as near to its rows as ordinary picks do, so rows visit no more
regions and cells than usual, and the sample is at most 16M rows, or 150 for each pick and given point. There are no more mergers than usual either. One that
cannot hold all its candidates takes them in turns, each together with the offers of the turn before, so no size is refused. In a group that is too large for one task, the leaves then send only their usual picks, and as large a sample as that task
has room for. It reads the other rows in pieces, and searches each against the whole sample. So it does under any objective,
if all the rows would pass the limit and a hub would have 12 rows in that sample.

### Traffic

The main job: k = 50,000 of 200M x 64 in 1,000 partitions, from `python -m experiments.core_sets 2e8 50000 1000`, which runs the real tasks on one box.

| stage | tasks | takes | pulled |
|---|---|---|---|
| mergers | 249 | 12.5M picks, and 83M visits of sampled rows | 7.5 GB |
| root | 1 | 176,024 offers with 29M edges | 0.19 GB |

A random subset is worth 127.48M there; performance.md has the value.

### Limits

- A capacity below k, or one under which two levels cannot take k picks from each leaf, is refused with one that would do.
  Mergers and the root take more than the capacity only if a search for hubs needs it.
- **A search for hubs is dear** when the leaves cannot judge, as under a `coverage` threshold at which a pick covers a few
  points, or on long vectors with no clusters. Every row then goes to many mergers. A lower threshold, or `auto`, avoids it.
- **Its traffic can be rows times mergers.** A job that needs more than 8,192 full mergers, as for 400M such rows of 768 numbers, is refused.
  One leaf of so large a job runs first to tell, as the stage `trial`, which ends at once if random picks earn enough. That limit does not apply where given points serve the rows.
- The root takes at least 2 k offers, so at k = 200,000 it needs 4.4 GB at 64 dimensions, and 9 GB at 768.

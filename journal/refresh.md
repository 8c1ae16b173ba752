# Refreshing a result

## The problem

Teams ask the same question of a corpus that has changed by a percent. That cost the whole job again, and nothing kept the picks that they had labelled.
The aims, after 1% of change at k = 50,000 and 768 dimensions: a fifth of the CPU time, 0.99 of the cold job's gain, 0.98 after 30 refreshes, and nine picks in ten unchanged.
[refresh.md](../docs/selecting.md#refreshing-a-result) has the design. *Gain* is over a random subset, as a share of the cold job's on the same rows. Every figure is one seed and one run, in process, on a busy Xeon.
`python -m bench.refresh` has the same cases on a cluster. A *month* is 30 days, each with 1% of the rows deleted and 1% added from drifting topics.

## What is stored: nothing new

The first idea was to keep the root's offers, and to run leaves on the rows that are new. Both need stored state, and every stored thing needs purges, quotas and backups. A result's file has neither,
and it must give the same bits. The earlier snapshot may be gone, so not even a deleted pick's vector is known. So a refresh is a function of the new snapshot and of the earlier result's three columns.
They travel as one more list of IDs, which quotas, backups and purges already reach. Offers were never built, so what they would gain is not known.

One hole had to be closed. A purge searches only the lists of jobs from before it, but a later job could copy a purged ID from a result that the purge had not yet erased.
So a refresh by a job's ID waits for such a purge, and its record is made under a compare with the purges and with the files that it read.

## Which picks to change

256,000 x 128 of the corpus in 16 partitions, k = 4,000. Any design keeps 0.99 for one day, and only a month tells them apart.

| | day 10 | day 30 | picks that stay each day |
|---|---|---|---|
| search 6% of the rows at random | 0.956 | | 99.0% |
| search the 6% whose picks' cells have grown, and the worst served (`experiments/refresh-by-focus.patch`) | 0.974 | 0.943 | 99.0% |
| the same with 20%; with all rows | 0.985; 0.999 | | 98.9%; 98.0% |
| 2 k challengers from all rows, which replace the picks with the least gains in rank order | 0.989 | 0.969 | 98.5% |
| the same with random challengers; with 8 k, and no margin | 0.966; 0.993 | ; 0.976 | |
| true swaps against an unlocked half, at a price of 0.03; 0.1 (**kept**); 0.3 of a weak pick's gain | 0.998; 0.997; 0.992 | 0.988; 0.989; 0.980 | 94.7%; 97.1%; 98.5% |
| at 0.1, with k challengers; with a quarter unlocked | 0.992; 0.995 | 0.980; 0.985 | |
| at 0.1, on a sample of 16 rows a pick; the same at 0.5 | 0.956; 0.977 | 0.944; 0.962 | 84%; 94% |

**Wrong guess:** that the loss lies where rows came or picks went. Much of it is new rows that would be better picks than old ones, anywhere, and they make no cell grow.
A gain in rank order bounds what dropping a pick costs, but too loosely ever to move a pick within its cluster. Locking half of the picks gives a true ceiling for each row, with no promise to check afterwards.
The last line is why the price grows with the sample's noise. The rows with swaps are from a prototype, whose weak pick's gain was lower than the real code's, as it ranked all new picks last.

## The search

With the general search, the main job's refresh took 233 CPU s, where the cold job took 371: a budget of 300 pairs a row buys only 52 cells, and each row then meets thousands.
But every row's nearest survivor is known, so cells of the survivors are an index that costs a row nothing. One partition of the main job, with AMX:

| A leaf | CPU s | its challengers' mean gain on other rows |
|---|---|---|
| random rows | 0 | 0.008 |
| the general search | 2.20 | 0.030 |
| the survivor's cell, of 512; 2,048; 4,096 | 0.65; 0.26; 0.22 | 0.035 each |

| Edges | CPU s | share of each row's best gain that is found |
|---|---|---|
| the general search, 2,000 pairs a row | 2.49 | 0.59 |
| with sketches, 2,000; 4,000 pairs (and 0.76 s to make them) | 0.90; 1.45 | 0.48; 0.61 |
| the survivor's 6 nearest cells of 4,096 | 0.42 | 0.66 |

At k = 4,000 the index's edges lost: 0.953 after a month, and 0.950 on texts. There the cold job misses few pairs, and so must a refresh. Three times the visits, exact ceilings, a lower price or twice the challengers
each gained under 0.004 by day 10. So up to 12,000 picks each sampled row is searched for by itself. There twice the challengers and twice the pairs took the texts' month from 0.974 to 0.986, for a quarter more time.

Stars of 200 new rows lie far from every survivor, and so fall into cells at random. The leaves found 11 of 13 hubs, and all 13 once the worst served rows met each other.

The cold main job leaves slack, so the first refresh swapped 5% of its picks for 1.009 of its gain. Each 1% of swaps costs a tenth of a cold scoring. So the price now doubles, up to eight times, while over 1% would go.
A bound of 0.5% gave the main job the same answer, and lost about 0.006 in ten days on texts.

## Where it stands

| Gain | added | replaced | deleted | new topic | hubs (found; by the cold job) | half the k | month |
|---|---|---|---|---|---|---|---|
| corpus, 256,000 x 128, k = 4,000 | 0.998 | 0.996 | 1.002 | 1.000 | 0.999 (13; 13) | 0.994 | 0.989 |
| real texts, 256,000 x 384, k = 4,000 | 1.002 | 1.000 | 1.003 | 1.003 | 1.005 (13; 13) | 0.990 | 0.985 |
| corpus, 400,000 x 128, k = 300 | | | | | 1.012 (19; 15) | | 0.998 |
| corpus, 1.6M x 128, k = 25,000, with 0.5% of swaps | | | | | | | 0.988 |
| real texts, 500,000 x 384, k = 13,000 | | | | 0.999 | | | **0.970** (0.959 with 0.5% of swaps) |
| corpus, 2M x 64 in 300 partitions, k = 1,500, before the index | | | | 1.005 | 0.998 (**30; 85**) | | 0.990 on day 10 |

About 98% of the picks stayed each day, but for the hubs at k = 300, which took 7% of the places.

The main job, 3.2M x 768 in 16 partitions, with 1% deleted: the gain is 1.003, and 98.6% stay. The cold job had left its records. The refresh also copied each share, since a filter stood in for the deletes.

| CPU s | cold | refresh | share | recall | contest | edges | root | scoring | only the stages on every partition |
|---|---|---|---|---|---|---|---|---|---|
| AVX2 | 811 | 164; 181 | 0.20; 0.22 | 10 | 59 | 45 | 3 | 47 | 0.17 |
| VNNI | 454 | 99; 106 | 0.22; 0.23 | 4 | 37 | 30 | 3 | 24 | 0.20 |
| AMX | 301; 371 | 83; 102 | 0.28; 0.27 | 2 | 32 | 26 | 3 | 20 | 0.29 |

The stages are those of the first run. The last column is the contest's leaves and the scoring, over the cold leaves and scoring. It estimates the share at 10,000 partitions, of which only 38 list edges. That was not run.

## What stands in the way

- **A month on real texts misses 0.98 past 12,000 picks,** and nothing in the job can tell. On day 10, four times the visits or the general search gave 0.989 and 0.987, against 0.987, for half as much time again or more.
  So the edges are not the cause. The leaves may be: they name much the same challengers every day.
- **Scoring twice.** With AMX, 38 of the 83 s are the passes from the records, and 7 s are encoding. The faster the products, the more these weigh.
- **A small k gains little time:** about 0.5 of the cold job's at k = 300 and 4,000, and nothing at k = 20. Reading the rows three times is most of it.
- **Where half of greedy is not sure, it runs cold,** and then keeps picks only by chance. That befalls a small k on long vectors, such as 10 on the corpus, and most jobs under `coverage`.
  Nothing tells which rows are new, so any row may be a hub. The cure is to offer the survivors to the cold root at a price. That is not built.
- **Hubs with under one row in each partition** are mostly missed: see the line with 300 partitions. They were barely worth a pick there.
- The index was tuned on the corpus only, and no month was run at 768 dimensions.

## A second model's trial

It found four faults, now fixed: [a purged ID](bugs/refresh-copies-purged-id-from-late-job.md), [misplaced trust](bugs/refresh-trusts-picks-that-score-the-same.md), [stale given points](bugs/refresh-inherits-stale-given-points.md) and [a foreign memo](bugs/foreign-file-as-memo-fails-refreshes.md). The tables above are from before that.
The comparison with random rows sent none of 35 ordinary refreshes cold: corpus, texts and tokens, with k from 1 to 1,000.
About 400 small random refreshes, with copies, ties, filters and text IDs, matched NumPy's gains, and had the same bits without memos on another kernel.
In five shapes of up to 400,000 rows, a task of the refresh's own stages used at most 0.52 of its stated memory, and one of the scoring 0.89.

## Before the release

The cases ran again, with one seed each. Those on the corpus in 16 partitions ran by `python -m bench.refresh` on three nodes, and the others in process. At least 97% of the picks stayed each time.

| Gain | added | replaced | deleted | new topic | hubs (found; by the cold job) | half the k | month |
|---|---|---|---|---|---|---|---|
| corpus, 256,000 x 128, k = 4,000 | 0.998 | 0.997 | 1.002 | 1.000 | 0.999 (13; 13) | 0.994 | 0.990 |
| corpus, 500,000 x 128, k = 13,000 | 1.000 | 0.997 | 1.000 | 1.002 | 1.002 (25; 25) | | **0.974** |
| real texts, 256,000 x 384, k = 4,000 | | 1.000 | | 1.003 | 1.004 (13; 13) | | 0.985 |
| real texts, 500,000 x 384, k = 13,000 | | 0.997 | | 1.002 | 1.004 (25; 25) | | **0.966** |
| corpus, 2M x 64 in 300 partitions, k = 1,500 | | | | | 0.997 (**21; 85**) | | |

So one refresh meets its aim. A month misses it where a pick has 38 rows, and rare hubs are still missed. No quality was measured again at k = 50,000.

### The month past 12,000 picks

**Wrong guess:** that only real texts miss. The corpus had not run at that size, and had 0.959. We tried one change at a time, at k = 13,000.

| | corpus | texts |
|---|---|---|
| as it was, with the index's edges | 0.959, for 6.3 CPU s a day | 0.966, for 12 |
| 2.5% of swaps before the price rises | the same picks for 17 days | no better on day 3 |
| a price of 0.02 | 0.001 more on day 10 | |
| cells of 64 survivors | under 0.001 more on day 10 | |
| **each row is searched for by itself** | 0.974; 0.975 with cells of 64, for 8.4 | 0.966, for 18 |
| that, and leaves that meet 2,048 rows in cells of 200 survivors | | 0.970, for 18 |

That search used to end at 12,000 picks. But it is the number of rows that decides how many pairs the cold job misses, and what the search costs. It now runs for any sample of up to 1.8M rows, which is the most that 12,000 picks had.
With 40,000 picks of 600,000 x 128 it had gained about 0.001 by day 6, for a quarter more time. **On texts it gains nothing, and takes half as long again.** The main job still uses the index, and has the same bits.
Better leaves explain only 0.004 of the texts' loss, and were not kept. The rest has no known cause.

Rare hubs were left alone. A leaf that holds a hub and none of its spokes cannot tell it from any other badly served row, so those rows would have to travel by region, as in the cold job.

### Finding the survivors without reading every vector

On [real disks](fifty-machines.md), `recall` read every share whole. It now takes only the vectors that it sends, as the search for given points does, and has the same bits.
On three nodes with 200,000 x 768 and a cold page cache, the stage read 7 MB where it had read 315. For that test we cut the trial to 32 rows, so that it was about as sparse as at full size, and let no node keep a share in memory.
A node with memory to spare still reads the share here, and keeps it for the next stage. That hid the gain in our first measurement. A refresh with `--where` still reads all rows that pass.

# Pools for small leaves

*This was shelved, and has since landed. The last section has the new figures.*

## The problem

On 52 machines, k = 100 of 400,000 x 768, filtered out of 840 partitions, took 17 s. The leaves took 136 CPU s, and then 74 mergers pulled 4.2 GB and took 440.
A leaf with 476 rows cannot narrow them down, and cannot show that half of greedy is safe. On the corpus at 768 dimensions, 15, 75, 300 and 1,000 random picks earn 0.18, 0.24, 0.29 and 0.35, and 0.32 is safe.
So every row went to many mergers. At any width a leaf with a core-set also takes 6 to 25 ms, however few its rows.

## The designs

| design | verdict |
|---|---|
| Evidence from the frame. If k of its centres earn e, a member of each cell earns at least the square of e | It needs e above 0.56. In a rough trial 512 centres earned 0.19 on the corpus, 0.24 on a long tail, and 0.53 on data that is safe anyway |
| Extend a leaf's curve from its few picks to k | Not built. Data with thirty domains stops rising just where the leaf stops seeing, so half of greedy would rest on a guess |
| A task pools a trial, and the leaves run again with its result | Tried by forcing the result, for k = 1,000 of 100,000 x 768 in 1,000 partitions, with 104 mergers. Leaves and mergers took 33 CPU s for 73, on top of the first leaves' 24. The gain fell by 0.056, and it is one more exchange |
| One root for all the rows | There it took 12 s, and gained 0.12 *more* than the mergers. But 3 GB hold only 174,000 such rows |
| **Leaves send their rows as they are, and pools act as leaves** | Built. Each row travels once, and the round is the one that the mergers had |

A leaf with under 2,048 eligible rows runs no greedy. A pool takes a range of leaves with 16,384 rows, or 50 for each pick, and the root takes the pools' core-sets.

## Figures

In process, one thread, one run each on a busy box. CPU seconds are of the stages from the leaves to the root. Gain is over a random subset, against the route before.

| job | partitions | CPU s, before; after | gain |
|---|---|---|---|
| corpus, 400,000 x 768, k = 100 | 840 | 65; 13 | 0.988 |
| corpus, 240,000 x 768, k = 100 | 500 | 29; 10 | 0.995 |
| taxonomy, 1.3M x 64, k = 10 | 2,000 | 27; 6 | 1.011 |
| k = 100 | | 22; 5 | 1.021 |
| k = 500 | | 25; 8 | 1.031 |
| modalities, 200,000 x 768, k = 1,000 | 1,000 | 38; 14 | 1.000 |
| documents, 400,000 x 384, k = 1,000 | 2,000 | 45; 13 | 1.011 |

These snapshots hold only the eligible rows, so they had 8 mergers at most. A filter on a large one has far more, as above.

## The first line was a real loss

**Wrong guess:** that 0.988 was the luck of a small k. Over four seeds that job had 0.984 of 0.4.0's gain. A root with five times the effort for its shortlist won back 0.002, and no races lost 0.005.
The fault was the pools' own greedy, at about 520 pairs a row. They now compare eight pairs for each row and dimension. The job has 1.008 of 0.4.0's gain over the same seeds, and its pools take 12 to 15 CPU s for 9.
The table's other jobs were not run again.

## Limits

- k is at most 500, or 1,000 from 256 dimensions on. The one root already takes 11 s at k = 1,000 and 768 dimensions. A larger k would need pools and mergers, which is a round too many.
- Only `cosine`, with no weights, given points, target, rows to avoid or least gain. Under a threshold or a large gamma a pool may be unable to judge, and would send every row to a root with no room.
  Should that happen all the same, the leaves run again and the job goes by region.

## Measured again

The route [by challengers](challengers.md) now comes first, so pools serve the jobs that it declines. k = 100 of 400,000 x 768 of the corpus, in process on a busy box, one run each, in CPU seconds up to the root:

| | 1,000 partitions | Gain over random picks | 10,000 partitions |
|---|---|---|---|
| Leaves and mergers | 60.2 | 32,129 | not run |
| Pools | 17.7 | 32,270 | 20.2 |
| Challengers | 7.3 | 31,776 | 30.4 |

Leaves and pools also need the frame, which took 2.5. With under about 50 rows a partition, pools are cheaper than challengers. The plan does not use that.

# Where the time goes

The earlier large runs gave each stage's seconds and CPU time. They could not say whether the machines computed, sent, read or waited, nor which machines ended a stage, and why.
So each stage's trace now has `finishes`, each machine's meter is read twice a second, and `bench.fleet phases` joins the two.

## The question for 50 machines

A full-size run costs about 900 core-hours, and imports are staged now. Does a machine's full share of 4M x 768 still fit its disk while it is imported, and do the meters give the table?
One box has neither that disk for each machine nor a network. 50 are the fewest that use the grid with two to spare.

**It fits.** The disks peaked at 21.4 GB and ended at 20.1, and the import took 456 s, of which the last hundredth took 45. The run cost 38 core-hours.
The machines had two cores of an AMD EPYC with VNNI and 8 GB each, and held 202M x 768 in 1,008 partitions, which is a tenth of the full size on a tenth of the machines. The rows do not fit in memory.
The kit let one team fill nine tenths of the disks, for four fifths. The three coordinators shared a machine, for the sake of a recovery folder. Traffic passes through a tunnel on the machine's own cores.

## Before this round's speed work: k = 50,000 in 205 s

That is one run, of d2d3eba5, whose jobs are those of 00aea274. The shares are of all cores' time, from the stage's start until nine tenths of the machines were done.
*Sending* is what the machines were busy with outside the nodes' processes. The hosts stole 2 to 5%.

| Stage | Half done, s | 90% | The last | CPU s | Computing | Sending | On disk | Waiting | For what |
|---|---|---|---|---|---|---|---|---|---|
| Leaves | 54.4 | 57.0 | 59.1 | 3,954 | 70% | 5% | 1% | 22% | memory: one task at a time, so nothing hid its reading or its serial parts |
| Mergers | 23.9 | 28.8 | 31.1 | 1,251 | 47% | 15% | 0% | 33% | memory again, and then their pulls of 37 GB |
| Root | | | 4.7 | 4 | 4% | 5% | 0% | 89% | one machine, which pulled 492 MB for 2.5 s and ran for 2.1 |
| Scoring | 99.6 | 102.4 | 105.1 | 8,269 | 81% | 6% | 0% | 10% | as the leaves |
| Sums, and the last task | | | 4.4 | 18 | 3% | 5% | 0% | 89% | a sample of 90 MB, which went through three hops to one task that scored it |

The last machines were the slower ones: a partition took them 9.0 to 10.1 CPU s to score, and the median machine 7.9. They had been given fewer for it, 17 or 18 for 21. So the tails were 2 to 3 s, and the machines were mostly busy.

**The limit** for this algorithm is about 63 s, so the job took 3.3 times that. A core's peak is 386 G products of bytes a second. Scoring needs about 200 of the 768 dimensions of each pair before a bound rules it out, which is 2,000 G products a partition, and a leaf needs 425 G.
That is 6.3 s a partition, or 63 s on these 100 cores. Reading the rows twice takes 6 s at 2.1 GB/s, and can be hidden. Any exact scoring that met every pair in all dimensions would need 200 s.

What the table said to do:

- Give each machine less to do. Scoring and the leaves are 91% of the CPU time.
- State less memory. With two tasks at a time the same job took 189 s: the leaves 52 and scoring 97, with 7% and 4% of waiting.
- Send the mergers and the root less.
- Each pass read 10.5 to 12.5 GB from a machine's disk, for 6.2 GB of rows.
- k = 1,000 took 68 s. k = 100 of 400,000 rows took 17 to 21 s, of which 12 were a search for hubs that were not there.

### The last task

Its 1.3 CPU s went mostly (0.96) to `random_value_estimate`, for which every partition sent its part of 58,000 rows. But a partition is itself a uniform sample. If it is large enough, the first one now makes the estimate by itself, while the others still score.
The last task takes 0.33 CPU s, and pulls 1.5 MB of rows. At k = 100 it takes 0.05 for 0.26. The work is not gone, but no machine waits for it.

## The question for the full size

What grows with the number of machines and partitions is not in that table: the hops, the mergers' and the root's pulls from 10,000 leaves, the picks' way to every machine, and the slowest of 500.
How long is that tail, before and after the round's first changes, and what is then the largest part? The rows need 496 such disks. Both builds run on one import, which is most of the cost.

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

## At full size: 2B x 768 in 196 s, and then in 162

496 machines of the same kind, in 16 racks, held all 10,000 partitions. No more than 500 machines have ever been lent to us, so this is the brief's data on 992 cores, where the brief has 6,400.
They were held for 51 minutes, which cost 850 core-hours. Each build ran once: *before* is d2d3eba5, and *after* is ba21dfb5. The shares are counted as above.

| Stage | | Half done, s | 90% | The last | CPU s | Computing | Sending | On disk | Waiting | For what |
|---|---|---|---|---|---|---|---|---|---|---|
| One leaf's trial | before | | | 2.5 | 3 | 1% | 6% | 0% | 90% | that one task |
| | after | | | 3.8 | 4 | 1% | 1% | 0% | 97% | |
| Leaves | before | 42.5 | 44.5 | 48.7 | 24,829 | 57% | 8% | 2% | 28% | memory for a second task |
| | after | 27.3 | 28.3 | 30.5 | 22,474 | 80% | 4% | 2% | 10% | the stage's start, and its end |
| Their hop | before | 2.1 | 2.7 | 5.0 | 604 | 29% | 17% | 0% | 47% | pulls of 38 GB |
| | after | 1.3 | 1.8 | 3.6 | 384 | 23% | 15% | 0% | 57% | 33 GB |
| Mergers | before | 2.6 | 3.3 | 5.5 | 1,374 | 40% | 15% | 0% | 38% | the same bytes again |
| | after | 1.7 | 2.2 | 4.0 | 875 | 33% | 14% | 0% | 49% | |
| The root, with its hop | before | | | 6.3 | 8 | 1% | 6% | 0% | 88% | one machine, which pulls 550 MB for 2.6 s and runs for 3.2 |
| | after | | | 6.7 | 7 | 1% | 3% | 0% | 94% | 3.0 s and 3.3 |
| Scoring | before | 112.4 | 115.7 | 121.9 | 89,119 | 78% | 8% | 1% | 11% | memory; the picks, for up to 3.6 s |
| | after | 100.6 | 103.8 | 109.4 | 91,358 | 89% | 4% | 0% | 5% | the picks, for up to 3.4 s |
| Sums, and the last task | before | | | 5.7 | 81 | | | | | five short stages, and the random estimate |
| | after | | | 2.0 | 62 | | | | | five short stages |
| **The job** | before | | | **196.3** | 116,019 | | | | | |
| | after | | | **161.5** | 115,165 | | | | | |

The limit is 63 s, as above, so the job takes 2.6 times that, from 3.1. The values were 1,339,354,879 and 1,339,078,159. The builds search differently, so their picks differ.

**The last ones** were slower machines again. In scoring, the last three took 8.3, 11.5 and 11.8 CPU s a partition, and the one at the median 8.1. The two slow ones had 13 and 17 partitions, for its 23.
A scoring task runs for 9 s, and up to 20, so the tail of 5.6 s is less than one task. In the hop and the mergers half of the time is tail: a few pulls take 2.4 to 3 s, where the median takes 0.9.

**What changed.** The machines no longer wait for memory, read half as much (5.5 GB a pass for 12.3; the rest was in their cache), and the end is shorter. **The CPU time did not fall.**
Scoring costs 9.1 CPU s a partition, as before, which is 1.8 times its limit of 5.2. So [the cheaper misses](one-pass.md) gained nothing on these cores, or a second task on the same core's caches took it back. We did not tell those apart.

**What stands in the way**

- Scoring is 79% of the CPU time, and the machines compute for 89% of it. Only fewer products help: a tighter exact bound, a refresh, or a GPU.
- 20 s do not shrink with more machines: the trial 3.8, the hop and the mergers 7.6, the root 6.7 and the sums 2.0. On 6,400 cores the job would take about 20 + 22 s, by arithmetic. The aim for that part is 6.
  The root's pull is bound by one machine's network, and the picks' 77 MB travel as stored vectors, twice.

### Other jobs, after

| Job | Seconds | CPU s | |
|---|---|---|---|
| k = 1,000 | 53.8 | 26,486 | The two passes take 17.9 and 21.6 s. Three lone tasks take 12.7 |
| k = 100 of 384,204 rows, three times in a row | 11.6, 12.2, 9.5 | 914, 1,772, 199 | The second builds the indexes. Pools, the root and their pulls take 4 to 5 s |
| Twelve of those at once | a median of 14.0, and at most 16.0 | 168 to 276 each | |
| The teams' mix, 600 an hour for 60 s | not ended after 150 s | | A main job alone takes longer than that, so the limit was our mistake, and it printed nothing |

The filtered jobs all gave the same IDs. **No value was checked independently.** We gave the check of k = 1,000 only 200 s, beside the mix's unfinished jobs, and 176 of the 496 workers ended in that time.

### The import failed, and then took 19 minutes

It had been fine on 50 machines. On 496 it crawled, and after 255 s it gave up with "file ... is not here". Nothing was lost, and a second run resumed it. We mended it while the machines waited.

1. **A part's wait for its turn to commit counted as a slow read.** After 10 s a slow read gives up its stamp, and its batch is verified again under a new one, which it did while it held one of the 16 turns.
   So a queue made every commit slow, and the queue longer, until waiting batches were collected as garbage. A part now takes its turn only once its batch is ready. That gave 2.8M rows a second, for a while.
2. **The write leader compared each part's 87,000 IDs with those of the other 15.** That was two thirds of its core, and the rate fell to 1.5M. Parts of one import count by their numbers, so they are no longer compared.
   On the machines we went further, and sent no IDs at all, which is safe only while nobody else writes. That gave 5M rows a second at first. The product's fix has not run at this size.
3. The coordinators grew to 8.5, 4.4 and 3.6 GB while the IDs passed through them, and to 2.7, 0.4 and 0.4 without. They also timed out on etcd while they were that busy. [That has since been mended.](many-parts.md)
4. Then the seals bound it, at 133 GB in 25 to 40 s. [Overlapping epochs](import-passes.md) had not landed in that build.

Examining the 1,984 files takes a minute before the first row, and the last hundredth took 100 s. A machine sent about 60 GB for its 6.2 GB of rows.
**Wrong guess:** that a rehearsal with the full share on each machine would show the import's faults. All three grow with the number of parts that are ready at once.

## The questions for the last run at full size

[Fifty machines](fifty-machines.md) show a gain of 1.15 times, with no overlap between the builds' runs, and their one obstacle, a slow import, did not come back. Neither run of 2B x 768 has answered these, and fewer machines cannot:

1. Does the product's own import work with 496 machines? The last one failed, and then ran with a patch that is not safe beside other writers. All three of its faults grew with the number of parts that are ready at once.
2. Is a value right, when it is added up from 10,000 partitions that are read from disks?
3. What do the teams' jobs and inserts wait when a rack is cut off under them, and do equal requests still get equal picks?
4. What does the released code take for the main job, and how long is its tail? The model for 800 machines needs both.

The rows need 496 such disks. The steps are queued in that order of need, since the machines can be held for 55 minutes at most.

## The last run at full size: 350 s with AVX2, and no gain in CPU time

The build was ad7ce960. This time all 496 workers had only AVX2, as in [the run of 358 s](long-rows.md), and unlike the run of 162 s above. The three coordinators and their etcd shared one machine of eight cores, and the kit again let one team fill nine tenths of the disks.
The machines were held for 52 minutes, which cost 870 core-hours. Each figure is of one run.

| Stage | Half done, s | 90% | The last | CPU s | Computing | Sending | On disk | Waiting | In the run of 358 s |
|---|---|---|---|---|---|---|---|---|---|
| Leaves | 42.2 | 43.6 | 50.2 | 33,971 | 79% | 7% | 2% | 8% | 57 s |
| Their hop | 2.1 | 2.6 | 4.5 | 587 | 29% | 18% | 0% | 47% | 15 s, with the mergers |
| Mergers | 2.7 | 3.6 | 6.1 | 1,538 | 41% | 15% | 0% | 38% | |
| The root, with its hop | | | 7.0 | 9 | 1% | 6% | 0% | 89% | 8 s |
| Scoring | 256.4 | 263.7 | 278.3 | 226,475 | 87% | 6% | 0% | 3% | 266 s |
| Sums, and the last task | | | 2.3 | 83 | | | | | |
| **The job** | | | **350.1** | **262,665** | | | | | 358 s, and 269,000 CPU s |

**The aim was half of that run's CPU time, and this is 0.98 of it.** Scoring is 86% of the CPU time, at 22.6 s a partition, and no change of this release made it cheaper at this size. What one machine gained lay mostly in the mergers, which are under 1% here.
The two runs were on other machines and days, so a difference of a tenth could hide in either direction. The part that does not shrink with more machines is still 21 s, where the aim was 6.
**Wrong guess:** that 1.15 times on fifty machines was the clear gain that this run was to wait for. That was in seconds. Their CPU time had fallen by only 5%, which foretold this.

| Other jobs | Seconds | CPU s | In the run of 358 s |
|---|---|---|---|
| k = 1,000 | 77.3 | 42,001, and the root's, which was not reported | 86 s; 60,000 |
| k = 100 of 384,204 rows, three times | 11.1, 12.2, 9.0 | 961, 1,899, 246, where the aim is 100 | 12 to 15.5 s; 725 to 993 |

### The values are right

Each worker generated its rows again, and scored them with none of medoid's code. For k = 1,000 the sum over all 2B rows equalled the result's value to the last bit.
The main job's would take half an hour, so each worker scored 40,000 random rows. That estimate was off by 1.4e-5, with a standard error of 3.7e-5. It would show two missing partitions, but not surely one.

### The import works, in 948 s

It needed no patch, and no second run. The last thousandth took at most about a minute, where it had taken seven. But **its start is fragile.** After 150 s only 3% of the rows were in.
The coordinator that drove the import had a full core, its calls to etcd timed out, and it lost its lease of 2 s. The work moved to a second coordinator, which fared the same, and then back. From then on it ran at 3 to 5M rows a second, with more time-outs twice.
We think that 1,600 parts and their thousands of new TLS connections start too fast, but profiled only the steady state. The host also stole up to a quarter of that machine's time. A slower start is the thing to try.
In the steady state the driver's core is still full, and a seventh of it copies IDs for the write leader. It grew to 2.2 GB early in the import, where the stand-ins had promised 0.7, and had 4.5 GB at the end of the run.

### A rack cut off under load

The main job ran again, with ten jobs of `bench.teams --seconds 300 --per-hour 120` and their inserts. After 83 s, as the main job began to score, 31 machines were cut off for good.
That offers about twice the work that these cores can do in 300 s, and repair began a minute later.

| | Seconds |
|---|---|
| The main job, with **the same picks and value** | 748 |
| Filtered, k = 10 or 100 | 30, 36, 74 |
| Filtered, k = 5,000 and 20,000 | 296, 434 |
| One more job, in its mergers | **refused** after 433 |
| All rows, k = 10 | 316, 436 |
| All rows, k = 1,000 | 396, 563 |
| 1,027 inserts, of which none failed | a median of 0.06, and at most 7.1 |

No answer failed the client's checks. After ten minutes, 664 of the 5,394 missing copies were left. But the waits are poor: a job of k = 10 did not get ahead of the main job as it does on one box.
Live machines timed out, 93 disks filled up, and `medoid status` once got no answer. [The bug's note](bugs/rack-repair-at-full-size.md) has what the logs show, and the change to the driver that followed, which has not run at this size.

# Fifty machines under the teams' load

## The questions

One box has no network, shares one page cache among its nodes, and loses no machine's power. [The run at full size](where-the-time-goes.md) timed single jobs only. So:

1. With each machine's full share of 4M x 768, which does not fit its memory, how long do small jobs wait under the teams' traffic, and when a machine loses power at its peak?
2. Do as many compute-only cores again make the main job 1.7 times as fast, when the rows must cross a real network? What happens when all of them vanish during a job?
3. Is the value right? No run with full shares has finished its check.
4. Scoring takes these machines 1.8 times its limit. Are their two cores two threads of one core, so that the limit is wrong?

50 workers are the fewest that use the grid with two to spare.

## The first run: d136f76e

It took 54 machines for 55 minutes and 50 more for 13, which cost 129 core-hours. Each worker had two cores of an AMD EPYC with AVX2 only, and 8 GB. They held 202M x 768 in 1,008 partitions, and the kit let one team fill nine tenths of the disks.
Traffic passes through a tunnel on the machine's own cores. Every figure is of one run.

**The value is right.** Each worker generated its rows again and scored them in float64, with none of medoid's code. For k = 1,000 the sum over all 201,600,000 rows equalled the result's. The main job's check would take 25 minutes, and was not run.

| | Seconds | |
|---|---|---|
| The import | 432 | The last hundredth took 35 s |
| k = 50,000 | 381 | Leaves 85 s and 7,324 CPU s; mergers 28 and 1,355; root 8; scoring 258 and 22,749 |
| k = 1,000 | 79 | Challenge 24 s and 1,842 CPU s; scoring 35 and 2,980. Three lone tasks take 19 s |
| The same, while all coordinators and etcd lose power, with their unsynced writes, for 5 s | 97 | The same picks and value. It went on from the tasks that had ended |
| k = 100 of 40,000 rows | 9 to 11 | Twelve at once took 11 to 19 |
| k = 50,000, with 50 compute-only machines more | 278 | The same picks and value |
| k = 1,000, while those 50 all lose power | 90 | The same picks and value, and `status` stayed healthy |

**The two cores are whole ones.** A float32 product ran at 59 to 88 GFLOP/s alone, and at 67 to 84 on each of both. That was a wrong guess, at least for these machines.

**Borrowed machines gave 1.37 times, where the target is 1.7.** Leaves fell only from 85 to 72 s, since fetching 307 MB costs both ends a good part of a leaf's 7 CPU s. Scoring fell from 258 to 176 s, where 125 were possible:
half of the machines were done after 145 s, and one task waited 150 s on its node.

**The teams' traffic overloaded them,** which was our mistake: we sent 240 and then 288 jobs an hour, and these cores can serve about 140. All 32 jobs were answered, and the 31 that reached the client passed its checks. Our time limit ended the first run's client before its main job did.
A worker lost power 70 s into the second run, and came back 90 s later. Its rows were on a disk that kept unsynced writes, so this tested only the silence and the return. No job or insert failed, and the slowest of 902 inserts took 0.42 s.

| Under that load | Seconds | What it showed |
|---|---|---|
| Filtered, k = 10 and 100 | 9 to 23 | The root takes 3 to 5 s even for k = 10 |
| Filtered, k = 1,000 | 27 to 56 | 20 to 27 s and more are two lone tasks, the first answer and the root |
| Filtered, k = 5,000 to 20,000 | 38 to 407 | Their leaves waited up to 210 s behind jobs that cost several times as much, since a job's size ignored its filter |
| All rows, k = 10 | 59 to 243 | Each pass costs 1 CPU s a partition with hardly any products: reading, verifying and encoding run at 300 MB/s |
| All rows, k = 1,000 | 158 to 355 | |

One box had shown none of the last four: there the rows fit in memory, and a lone task borrows 32 cores.

## The questions for a second run

Do the changes that followed help on such machines? How does the main job compare with 0.6.0's on the same machines and files, in turns? What does a refresh cost when its memos are on real disks, and does the import, with its new second readers, still work?
The turns take an hour, and start from 0.6.0's import, so two clusters of 50 workers run side by side.

## The second run

It took 108 machines for 50 minutes, which cost 181 core-hours. The workers were as before, but their cores had VNNI, so no figure compares with the first run's. During jobs the hosts stole 3 to 6% of the median machine, and up to 39% of the worst.

### In turns with 0.6.0: 294 s against 256

0.6.0 imported the rows. Its quota stopped it at 199,466,440, so both builds ran on those. Each node's folder was then copied by hard links, and 818f973c upgraded the copy. So both read the same files on the same machines, and every run followed a restart.

| k = 50,000 | 0.6.0 | 818f973c |
|---|---|---|
| Seconds | 286.5, 315.0, 294.1 | 244.9, 256.8, 256.1 |
| CPU s | 19,619, 20,416, 20,484 | 19,111, 19,330, 19,478 |
| Leaves, s | 66.8, 71.5, 72.9 | 45.2, 50.1, 46.9 |
| Their CPU s | 4,611, 4,717, 4,812 | 3,763, 3,789, 3,857 |
| Mergers, s | 35.6, 39.4, 36.0 | 22.2, 27.5, 27.8 |
| Their CPU s | 1,350, 1,449, 1,469 | 988, 1,017, 1,029 |
| Root, s | 8.1, 7.3, 5.8 | 4.8, 5.2, 5.0 |
| Scoring, s | 171.5, 191.3, 174.3 | 165.4, 171.1, 174.3 |
| Its CPU s | 13,634, 14,226, 14,180 | 14,345, 14,508, 14,575 |
| The value, the same in all three | 133,455,265 | 133,424,005 |

**The job is 1.15 times as fast, with 0.95 of the CPU time, where the aim was half.** One box gives more, because mergers are a large part there. With full shares, scoring is three quarters of the CPU time, and it has not become cheaper.
It even takes 2% more, perhaps for the memos, or because two tasks now share the caches. We did not tell those apart. Neither value was checked independently.

| Stage, in the middle run | Half done, s | 90% | The last | Computing | Sending | On disk | Waiting |
|---|---|---|---|---|---|---|---|
| Leaves | 45.3 | 46.4 | 46.9 | 83% | 5% | 1% | 5% |
| Mergers | 19.2 | 24.1 | 27.8 | 47% | 14% | 0% | 29%, for pulls of 33 GB |
| Root | | | 5.0 | 4% | 5% | 0% | 86%, for one machine that pulls 437 MB |
| Scoring | 163.3 | 169.9 | 174.3 | 86% | 5% | 0% | 4% |

Scoring's tail of 11 s is less than one task, which runs for 15. We did not measure these cores' peak, so there is no limit to set beside the times. [No exact bound that we found](cheaper-passes.md) needs clearly fewer products, so what is left is a refresh or a GPU.

### A refresh: a third of the CPU time, and 0.72 of the seconds

This is the other cluster, with 3af2782e, and one run of each. 1% of the rows had been given each other's vectors.

| k = 50,000 | Seconds | CPU s | Value |
|---|---|---|---|
| Cold, before the change | 286 | 21,741 | 134,920,376 |
| Cold, after it | 275 | 21,657 | 134,924,398 |
| The refresh, which kept 49,905 picks | 198 | 7,085 | 134,868,616 |

The target is 0.2 of the CPU time. The memos work: the last scoring takes 1,428 CPU s for 15,175. But the rows do not fit in memory, and the refresh reads them three times, and mostly waits.

| Stage | Seconds | CPU s | What to mend |
|---|---|---|---|
| `recall` | 31 | 667 | It reads 4.4 GB on each machine, to find 50,000 IDs |
| `contest` | 84 | 4,710 | The search for challengers is most of the job's CPU time |
| `edges` | 35 | 251 | 38 tasks pull 235 MB each. Half of the machines are done after 14 s, and the others take 20 more |
| Root | 9 | 19 | It pulls 0.5 GB, and ran twice |
| Scoring | 40 | 1,438 | The machines compute for 41% of it. A task waited up to 18 s for the picks |

### The teams' traffic at about 70% of the full rate

130 jobs an hour arrived for 420 s, and a worker lost power for 90 s in the middle. All 15 jobs passed the client's checks, and the slowest of 2,712 inserts took 0.56 s.

| | Seconds | |
|---|---|---|
| Filtered, k up to 1,000 | 14 to 37 | At k = 1,000 the two lone tasks take 11 to 14 s, with 9 or 10 CPU s. The first run's took 21 to 27 CPU s, on slower cores |
| Filtered, k = 5,000 | 33 | |
| All rows, k = 10 and 100 | 38 to 136 | A pass still costs 0.8 to 1.0 CPU s a partition |
| All rows, k = 1,000 | 82, 173 | Alone it takes 56 |
| The main job | 434 | |

These machines have 0.1 cores for each partition, and the brief has 0.64. So a pass cannot take under 8 s here, and the target of 10 s does not apply. The lone tasks would be as slow on any cluster of such machines.

### The import took 687 s, which the third run did not repeat

The first run's took 432, and 0.6.0 on the other cluster had done 97% after 452. The hosts stole up to 37% of one machine, against at most 20% in the other cluster, and every epoch waits for its slowest machine.
But the import had also changed: IDs are now fetched in a part's turn, and the last files get a second reader. The slowness was even from the second minute on, so it is not the tail. Time both builds on the same machines before the next run at full size.

**Wrong guess:** we gave a job the ID `main-1`, which is too short, and lost four minutes. A rehearsal on one box would have shown it.

## The question for a third run

Did the import become slower between d136f76e and a9a5a6c2, or were its machines slower? An import is most of the cost of a run at full size, so this decides whether that run can be had.
One box has no tunnel and no grid. So both builds import the same files on the same 50 machines, in turns, from empty disks.

## The third run: the import is no slower

It took 54 machines for 19 minutes, which cost 34 core-hours. The workers' cores had VNNI. Each build ran once, the newer one first.

| 202M x 768 | d136f76e | a9a5a6c2 |
|---|---|---|
| Seconds | 450.1 | 450.8 |
| Until 195M rows were in | 380 | 373 |
| The median machine's busy core-seconds, and the most | 639, 886 | 629, 946 |
| Of those, the median machine's nodes | 266 | 263 |
| GB that the median machine sent | 45.3 | 44.9 |

The builds are level, so the 687 s most likely came from those machines and their hosts. The busiest machine had both cores busy from start to end, and that is the limit here.
Only two fifths of a machine's busy time is medoid's. The rest is outside its processes, where the tunnel and the web server with the files run. **The second reader did not shorten the tail,** as [the stand-ins](many-parts.md#the-last-files) had predicted for a machine that is slow at everything.

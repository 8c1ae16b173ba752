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

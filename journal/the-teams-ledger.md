# Where a box's CPU time goes under the teams' traffic

The target is 3,500 jobs an hour on 32 cores, so a job may cost 33 CPU s. It cost about 70, and nobody knew how much of that was outside the arithmetic.
`bench.waiting` now gives each stage's part of the mean job, each kind of process, and how full the cores are.

## The ledger

3.2M x 768 in 16 partitions on 32 idle AMD EPYC cores with the AVX2 kernels, at 727b474a. One run of the varied mix, with 12 jobs at once for 30 s: 35 jobs, and 1,962 an hour.

| CPU s of the mean job | | Of which |
|---|---|---|
| The main job | 22.7 | scoring 11.6, mergers 7.1, leaves 3.7 |
| k = 1,000 of all rows | 15.4 | scoring 5.6, the root 3.6, challengers 3.4, the first answer 2.4 |
| k = 10 and 100 | 7.3 | challengers 2.7, scoring 2.3, the root and the first answer 1.9 |
| Filtered jobs | 6.0 | their roots 3.7, scoring 0.9, leaves 0.7, the last task 0.6 |
| etcd and its keepers; coordinators; clients | 2.5; 1.0; 0.2 | |
| The nodes, apart from tasks that counted | 0.6 | so hardly any task ran twice |
| Idle | 4.9 | partly before the first job. In the last 30 s the cores were 96% busy |

The tasks' figures include 2.0 s of the nodes' event loops, 3.2 of system time, and about 2.5 of copying shares.
**Wrong guess:** that waste, waiting and overhead were a large part. Together they are a quarter, in a dozen small pieces. With all of them gone a job would still cost over 40 s, so only cheaper arithmetic reaches the target.

The plain mix ran on a host that was contended, and gave 503 and 707 an hour. Those runs say nothing.

## What was changed

| | What it gains by itself |
|---|---|
| [Shares are kept, or read by blocks](gathered-shares.md) | About 0.2 CPU s for each pass over a partition, where they fit in memory |
| A kernel's threads start two more each, and only while work is left. Nobody waits for one that has not begun | Little. In turns: 1,889 and 1,962 jobs an hour in the varied mix; 52.6 and 51.0 CPU s a job at 1,250 an hour. One pair each, so it may be noise |

We had blamed the joins for roots that took ten times as long under load. They take that long because twelve jobs share the cores.

## The slowest small jobs

At 1,250 jobs an hour, which was about 70% of the full rate, the slowest of 24 jobs with k up to 1,000 took 11.9 s before that change and 12.0 after. Filtered ones had a median of 2.0 s, and took at most 5.9.
The slowest were k = 1,000 of all rows, which takes 7.4 s alone. Its two lone tasks were 6.5 of the 12 s, and no stage waited over 0.1 s for its turn.

A pause was timed only with tiny jobs, on 32 nodes and 10 cores. A machine with a coordinator added 1.6 to 3.3 s to a sixth of the jobs, as each client needs 1.5 s to give up on it. One with only a node added at most 0.7 s.

## What was left

- **etcd** answers 295 calls a second, at 3 to 4 ms each. Half are the second and third members' confirmations. The largest caller, the sealer, makes an eighth of the transactions, so merging its reads would gain under 1% of the box.
  `GOMAXPROCS` of 2 or 4 and `GOGC=400` moved etcd's 1.44 CPU s a job to between 1.28 and 1.46.
- **The nodes' event loops** have a flat profile, of which the board is a quarter.
- **A filtered job's last task** spends two thirds of its 0.2 to 1.6 s on the estimate of a random subset. Fewer probes would make that less exact, for 1% of the box.
- **Sharing encoded rows between jobs.** The codes depend on each job's own sample or picks.
- **A filter's first read** of forty segments still costs 60 to 80 ms a partition. Later ones take 7 to 14, which is about 1% of the mean job.

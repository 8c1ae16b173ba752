# From 100 nodes to 1,000

Each bottleneck on the way to 200M points, in the order met. The machines were 8-core AMD EPYC virtual machines with VNNI,
8 nodes on each, with TLS. Their traffic goes through tunnels that use the same cores. Later runs are in [slow-cores-and-bursts.md](slow-cores-and-bursts.md), and the current figures in
[docs/performance.md](../docs/performance.md).

## First profile: the root, not the scoring

20M points on 13 machines, k = 50,000: 12.4 s, of which leaf 0.4, merge 3.6, **root 4.4**, score 3.6. We had expected
scoring to lead. The root pulled 360 MB for 2.2 s, which looked like the network. It was not: on loopback the same pull took
1.13 s the first time and 0.37 s the second. On these machines memory that is touched anew costs about 2 s for each GB. So
peak bytes are time. Sending the groups' means as int8, and not joining the pulled tables, took the root to 2.2 s and the job to 9.5.

That also undid a fix of ours. Nodes kept 450 MB each between tasks, which 1,000 nodes on a box cannot afford, so we gave
memory back after every task. Leaves went from 18 to 25 CPU seconds. Now a node gives it back only when idle, or when the box
is short.

Savings in the mergers had also cost quality, unseen: the value at 20M fell from 13,938,830 to 13,903,938 over a few commits,
while the quality suite, whose jobs mostly have one root, stayed level. Letting mergers offer 20 picks for each of the k
brought it to about 13,971,000, for 1.1 CPU seconds more in each partition. The benchmark's value needs watching as much as its time.

## Handshakes

A new TLS connection cost the caller 2.6 ms, and a warm call 0.1 ms. A merger that greets 1,000 leaves would spend 2.6 s on that.

- *Outputs in shared memory, served by any node of the box:* no local copy, but one more place where bytes can go stale or
  rot, and nodes that no longer share only sockets. Not built.
- **One node of each host fetches from its neighbours:** 125 connections in place of 1,000, for one more local copy. At 13
  machines that changed the merge by less than the noise (3.6 s before, 3.6 and 3.9 after). We did not run 125 machines without it.

Coordinators keep two connections open to each node, and sessions are resumed.

## One failure cost 10 to 17 s

A machine killed during a 14 s job made it 24 to 32 s. The trace showed 98 reruns of leaves where 8 were lost.

1. Any trouble at all, 3 s into a job, made its coordinator offer it to the others. The rule was meant for a coordinator
   that is itself cut off.
2. On leaving, the old driver told the nodes to free the job's outputs, which the new one was about to use.
3. A merger that had lost one input went to another node, pulled everything again, and was given all the cores there, as if
   it were the last straggler. So were the 190 others.

With those fixed the same faults added 0 to 3.9 s. The simulation had none of these: it checked answers, and had no notion of
hand-over, of freeing, or of cores.

## Overload looked like death

1,001 nodes on 104 cores: mergers took busy leaves for dead, and 1,038 leaves ran again in one job (14.5 s). The wait for a
ping now grows while live peers are slow, and only 8 nodes of a host act as its gateways: no reruns, 8.0 s. We made both changes
at once, and do not know each one's part.

At 768 dimensions the plan's estimate of scoring was too low, so every task looked late: 84 backups, each with 8 threads, and
29.6 s for a stage that takes 13.3. Backups by estimate are now only for stages of a few tasks.

After a restart of all 1,000 nodes, with 128 machines polling `status`, the three coordinators that took the joins did little
but handshakes for three minutes. Joins now back off by how long they took to fail, and callers share one survey. The next
restart took under a minute, but it had no such polling, so the fix is not proven against it.

## Import did not scale

| machines | importers, coordinators | intake nodes | MB/s to a ready snapshot |
|---|---|---|---|
| 13 | 13, 4 | 33 | 274 |
| 13 | 13, 13 | 33 | 327 |
| 125 | 24, 24 | 33 | 376 |
| 125 | 24, 24 | 120 | 937 |

"A few dozen intake nodes" keeps the connections few, but each is one process, through which every byte passes several times.
Large batches now go to as many as 120 boxes. On one box nothing changes.

## A cliff at k = 100

On 200M points k = 10 took 2.9 s, k = 1,000 took 3.5 s, and k = 100 took 11.2 s. A leaf keeps its whole share when its last picks
serve hardly anyone, and it judged that on the twenty-fourth of the share that it had searched. So all 58 GB were shuffled.
With the evidence scaled to the share the job takes 4.2 to 4.6 s. It cost quality: 93,389,897 against 93,657,985.

## What was left in 0.1.0

- **Small jobs under load** miss their 5 s. Alone they take 3 to 5 s, since each reads all 1,000 partitions twice, at 0.3 to 0.7
  CPU seconds a partition. We guessed that the three coordinators were the limit. With 27 the median was about the same, but
  that run drew 40% more jobs an hour, so it does not settle the question. A summary of each partition, kept with the
  snapshot, would serve every unfiltered small job, and a filter could skip a partition's vectors by its attributes. Scoring would remain.
- **The merge** is the longest stage of the main job: 2.2 CPU seconds a core, but 7 to 10 s of wall time. 257 mergers fall two or
  three to a machine, each receives 224 MB through one event loop, and the slowest machine ends the stage. Sending int8 codes for
  demand, and stored vectors only for likely picks, would cut the 58 GB to a third.
- **The root** takes 3 to 5 s alone on one machine, and 14 to 18 s at 768 dimensions.
- **Idle memory.** A few nodes still hold 200 MB a minute after a job. We suspect the allocator's arenas for threads, whose tops
  `malloc_trim` leaves alone, but have not checked.
- **The main job was slower on the final commit** (19.9 to 24.4 s) than on an earlier one (16.7 to 23.4 s), with the same CPU seconds
  and a higher value. All processes had just been restarted, and a dropped collection was being deleted. We did not have the
  machines long enough to tell that from a real loss. The 100 nodes also went from 9.5 s to 14.4 to 17.5 s. Part of that is the
  mergers' greater effort, and part the hosts: the same import fell from 327 to 190 MB/s, and unchanged scoring rose from 3.3 to 4.3 s.

## The core-set tree beside 0.1.0

Both ran on the same 125 machines, taking turns: 43c146e took 0.53 of 05bc88b's time, by medians. The aims were a half, and 6 s.

**Imports collapsed first.** 25 importers on three coordinators sent 33 GB in 280 s, while the coordinators' machines counted 265 GB received
(some of it from earlier work). A client sends a write to another coordinator when it is slow or a ping takes a second. Under overload that
is every write, and each copy slows the rest. Our wrong guess was that more coordinators would cure it. With 25 listed, an importer has 48
writes open and 24 places to copy each: both releases, importing at once, stalled until etcd timed out.

- *One coordinator for each importer:* no copies, and about a minute for the whole load, but no failover either.
- **One large write at a time may have copies, and each further copy waits twice as long:** 425 MB/s on three coordinators, against 119.
  A paused coordinator's writes still move, one after another. The coordinators still received 47 GB for 23 GB taken in. Those were
  [refused bodies](import-speed.md#bodies-that-arrived-twice).

**Where the main job's 9.4 s go.** Its CPU time would fill 3 s.

| Stage | Seconds | A task's median and slowest run | |
|---|---|---|---|
| leaf | 2.0 | 1.1, 1.9 | the slowest machines end it, despite about 40 backups |
| merge | 1.1 | 0.3, 0.6 | and 0.3 s to pull |
| root | 2.5 | 1.6 | and 0.9 s to pull 299 MB; it uses 4.5 CPU seconds while 124 machines idle |
| score | 3.1, then 0.4 to add up | 1.6, 2.8 | as for the leaves |

So the next bottlenecks are the root, and the slowest machines, which cost about 2 s over the two wide stages. Backups that begin at 1.2 times
the median start too late to beat a machine that is 1.7 times slower. Smaller tasks that other holders can take would not have that limit.

**What got worse.**

- k = 10 costs the leaves 770 to 870 CPU seconds, against 290 for k = 100 and 200 in 0.1.0.
- At k = 1,000 the root takes 1.9 to 2.6 s, against 0.55. It is the longest stage of most jobs in the teams' traffic too.
- A narrow filter costs twice the CPU time that it did, for the same wall time.
- 3.6M points in 72 partitions on 9 machines, k = 50,000, one run each: 9.8 s against 6.8, with 5.6 s in the root, and a value 0.74% lower
  (2,473,785 against 2,492,222).
- The snapshot after the import took 9 s, against 1.5. We do not know why.

**Failures.** A machine paused in the merge added 3 s, over the 2 s allowed; the other five cases added at most 1.2 s. We meant to pause the
root's own machine, found by its incoming traffic, but the test matched 12 machines in turn. That job took 28.6 s, and returned the same IDs.
43c146e logged no traceback, in the collapse or afterwards.

## Algorithm 3 beside 0.2.0, twice

Each column ran in turns with 8bbf326, whose figure is in brackets. The two columns had different machines. [outside-the-tasks.md](outside-the-tasks.md) has some of what changed between them.

| Seconds, by medians | b3966d8 | b79f2f7 |
|---|---|---|
| the main job on 1,000 cores | 13.6 (12.1) | 10.5 (12.9) |
| its leaf, merge, root and score | 3.0, 2.2, 3.3, 4.1 | 2.0, 1.7, 2.5, 3.3 |
| its CPU seconds | 3,990 (4,090) | 3,320 (4,140) |
| k = 10; 100; 1,000 | 3.4 (4.0); 3.1 (2.8); 4.4 (4.6) | 2.5 (4.3); 2.3 (3.6); 3.8 (5.1) |
| a snapshot after 20,000 rows were replaced | 4.3 (8.0) | 4.1 (8.9) |
| a machine paused in leaf; merge; score | 13.9; 13.9; 14.3 | 10.9 (13.6); 11.7 (14.5); 12.0 (12.2) |
| killed in merge; the root's machine paused; the coordinator paused | 14.4; 13.6; 13.7 | |
| in a burst of 50, the slowest job with k up to 1,000 | 18.3, with a machine paused | 11.3 |
| 20M x 768 on 16 machines | 46.8 (110) | 41.6 (73.5) |
| its snapshot | 6.3 (2.9) | 2.3 (3.4) |
| 99M x 768 on 125 machines, imported at 800 MB/s | 30.1 | |
| one box, 28 jobs: the slowest small one on each of three machines | 22, 47, 16 (33, 43, 24) | 8, 8, 9 (11, 27, 26) |
| predicted for 2B x 768 | 48 | 47 |

On one 8-core machine k = 50,000 had taken 8.2 and 6.3 s at f321d83, against 11.2 and 10.6 in 0.1.0. At b79f2f7 it takes longer than 0.2.0: its mergers take 929 MB and 29 to 34 CPU s, against 572 and 20 to 24.

**The aims were 5 s, and 0.6 of 0.2.0.** Paces did less on 125 machines than on 32. Scoring's slowest task takes 1.5 times its median, where it took 1.6 to 1.7, and a leaf's still 1.7. The mergers' median pull did
not fall, and their slowest still takes 0.7 to 1.2 s, as in 0.2.0. Those machines had a round trip of 3 ms, at which the tunnels carry less. The root pulls for 0.9 s, and then keeps 2.4 of its 8 cores busy for 1.6 s.
It is also 1.1 s of a job with k = 10. Scoring alone is 2.0 s of every core.

In the burst one filtered job with k = 20,000 took 37 s, of which its stages explain 20. It may have waited for admission, where a job counts as big by all of its snapshot's rows. We did not check.

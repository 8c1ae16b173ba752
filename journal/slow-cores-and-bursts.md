# Slow cores, and small jobs in a burst

Two complaints had been met with mechanisms that nobody had timed: the slowest machines cost the main job 2 s, and small jobs waited
a minute in a burst. This time each candidate got a switch, and ran on real machines: 8-core AMD EPYC virtual machines on shared hosts,
with tunnelled traffic. `experiments/scheduling_switches.patch`, at commit 9057c10, has the switches and the simulation.

## It is the cores that differ

We believed that some *machines* are slow, and stay so. On 16 machines, with a scoring task on each core, a box's quickest task took 1.8 to 2.6 s
(once 3.3), and its slowest typically 0.8 s more. So the spread within a box was as large as that between boxes, and which box was last changed from run to run.
Paces judged a box by its quickest task, and "behind" by all its tasks being late. Neither can see a slow core.

25.6M x 64, k = 50,000, in turns on one cluster. Seconds for the stage in each run:

| | leaf | score | extra attempts | verdict |
|---|---|---|---|---|
| paces, and extra attempts for boxes that are behind | 3.2, 3.0 | 3.5, 3.7 | 12 of 256 | deleted |
| neither | 2.6, 2.6 | 3.7, 3.6 | 0 | |
| **neither, and two threads for each task** | 2.4, 2.6, 2.7, 2.9, 2.7, 2.9, 2.7 | 3.0, 3.2, 3.0, 3.0, 3.2, 2.9, 3.2 | 0 | chosen |
| four threads | 3.0, 2.4 | 2.9, 3.6 | 0 | no better |
| eight threads | 2.7, 2.7 | 3.3, 3.6 | 0 | 13% more CPU time |
| five tasks at a time on eight threads; other holders take the rest | 3.5, 3.1 | 3.6, 3.3 | 0 | 12% more CPU time |

With two threads a task moves between cores, and the last ones use those that come free. It is three lines, and gains 0.5 s in scoring and nothing in the leaves.

**Scoring in pieces that any holder takes** was the plan, and was not built. The last row is the same idea with no change to the plan: what waits
in a box's queue is a piece. A simulation of 125 boxes under the real driver showed why it gains little. A task has only two other holders, and
they are seldom free in time. With a fifth of the boxes up to 1.7 times slower, a stage of 1.6 s tasks took 2.9 s with no help, 2.7 with paces, and 2.6 at best with
such queues. Real pieces would also prepare the picks several times over, and multiply the 0.8 GB of sums.

A task now starts twice for three reasons: its machine is silent, it is very late, or it is the root.

## What else was timed

| | Figures | Verdict |
|---|---|---|
| A second root from the start | With the root's machine paused its stage took 3.4 s, and 5.1 without; 2.9 with no fault | kept |
| Neighbours that pull for a large task | The root pulled for 0.53 to 0.71 s with them, and 0.65 and 0.71 without. The tunnels set the limit, not one event loop | deleted |
| A root that claims no core | Not timed. Every task now counts as one core, and a box takes a quarter more tasks than it has cores | deleted |
| Pulls that one task has open | The merge took 3.9 to 7.0 s with 32, and 3.6 and 3.9 with 4. The root was slower with 4 | four for each of its cores |
| A shorter least timeout for TCP, 50 ms | The job took 12.4 to 12.8 s, against 11.6 to 14.0 | not kept |

The mergers' median pull was 1.4 s, and the slowest took 3 to 5. We suspected the GIL of nodes that compute while they serve. But each machine counted some 700 of TCP's
timeouts, and its tunnel had dropped packets: eight mergers had 120 transfers coming in at once.

## The burst

`python -m bench.teams --per-hour 0 --seconds 40 --burst 50 --hubs 2` on one box gave the complaint at once: a job on 9,000 rows waited 41 s, 39 of them for its leaves' turn.

1. The quick lane was full of large work. A stage was judged by its own estimate, and a leaf for k = 50,000 is estimated at 0.92 s, under the limit of 1.
   A search for hubs is estimated like any leaf, and takes ten times as long.
2. A small job's root claimed half of the box for a second or two, and kept about one core busy.
3. The long lane always had all the cores too, so quick tasks ran at a third to a half of their speed.
4. A fresh snapshot's frame queued behind every older job, and its job then queued again.

Our first measurements were worthless twice over. The development box gave the cluster 2.6 to 4.3 of its 6 cores. And on 8 cores the 45 small jobs of that burst
need 70% of the box by themselves, so no order of tasks could serve them. The machines also differ by half. So each of 16 machines ran a smaller burst
(`--burst 28 --hubs 3`, 1.6M x 64) with all the changes, and then with one of them altered. There were two seeds.

| The slowest unfiltered job with k up to 1,000, seconds | All changes | Altered | Verdict |
|---|---|---|---|
| none of the changes | 11.8; 9.5 | 17.5; 34.7 | |
| long tasks keep all the cores | 14.6; 17.0 | 19.4; 21.7 | they now take what quick ones leave |
| a task that overruns stays in the quick lane | 15.2; 19.6 | 19.4; 20.4 | it now leaves |
| quick tasks get twice a long one's part of a core, not six times | 14.6; 11.3 | 15.7; 13.7 | six times |
| all three of those as before, and the next row's first two | 15.5; 13.1 | 19.5; 40.7 | better lanes alone are not enough |
| teams take strict turns, and the quick lane is as wide as the box, not twice | 11.5; 14.9 | 11.1; 17.5 | no clear gain: both stay as they were |
| filtered jobs get a head start of 8 s | 8.3; 18.6 | 12.2; 20.2 | not kept |

We had been sure that strict turns among teams were a cause, since the busiest team's jobs waited longest. They only decide who waits.

**The price.** Small jobs that never let up now slow a large one sevenfold (`bench.sharing`: 199 s against 27), where it was under twofold.
An earlier page refused that trade. We took it because a burst ends, and people wait for small jobs.

## What 1,000 cores then showed

[performance.md](../docs/performance.md) has the figures. 0.2.0 ran beside it with its paces and its 110 to 150 extra attempts a job, and was no slower in any stage.

- The deletions cost little, and gained nothing. Scoring took as long. Leaves took 0.3 s longer, though their median was 0.1 s shorter: among 125 machines the slowest
  does take twice the median, which 16 had not shown. The root pulled 230 MB/s, against 260 with its neighbours' help.
- A stage still takes about 1.8 times its median task. We know of no cure within three holders.
- Scoring's tasks took 2.3 s, where the same machines' kind took 1.6 s in the earlier run. Only runs in turns can be compared.
- The burst's slowest small jobs were not behind large ones. They were behind each other, at 600 to 900 CPU s for each unfiltered one, or had a root of 10 to 26 CPU s that shared its
  box with ten other tasks. Counting a root as one core is right for the box and poor for that job. Both need cheaper small jobs more than another order.
- The import of 100M x 768 ran into the time limit that we had set, at 99M rows, and there was no time left for 0.2.0 at that size.

## A fresh snapshot

A frame of 8,192 cells is fitted to 524,288 rows. Four searches of all those rows took 3.4 of its 5.6 CPU s.

| Rounds, by the part of the sample that they take | CPU s, on a busy box | Rows that meet their nearest pick in 11 visits: corpus; long tail |
|---|---|---|
| all, all, all, and a search to count the cells' rows | 6.8 | 0.847; 0.962 |
| **half, all, all; the last gives the counts** | 4.0 | 0.845; 0.961 |
| half, half, all | 3.6 | 0.843; 0.960 |
| a quarter, half, all, from greedy's picks of a quarter | 3.3 | 0.830; 0.961 |

Eight jobs of the quick panel moved by at most 0.001 with the chosen one. The third lost 0.004 on one of them. What is left has no peak: 1.6 s on six threads, after a pull of 134 MB.

## A paused coordinator

Its lease lasted 3 s, and now lasts 2, which is the least that etcd grants. Taking over after an unanswered ping would be 0.5 s quicker, but a busy
coordinator would lose its jobs again. The client also sent its polls, and the request for the result, to each coordinator in turn. So it could meet the paused
one after the job had ended, for 1.5 s more. It now stays with the one that answered last.

# Memory as a limit, and turns that always come

*The two lanes of this entry have been replaced: see [smallest-job-first.md](smallest-job-first.md).*

`python -m bench.sharing`: 8 nodes on 8 shared cores with `--memory 4G`, 1.6M x 64, k = 50,000 beside four streams of k = 100.
One run each, on a box that had other work, and with the first release's algorithm on both sides.

| | most held, PSS (RSS) | large job alone | beside the streams |
|---|---|---|---|
| 05bc88b | 6.04 (6.91) GiB | 9.3 s | 41.8 s |
| measured memory, lanes with shares | 2.57 (2.99) GiB | 8.0 s | 27.9 s |

## Where the memory was

The board added up the plan's estimates for running tasks, and those were not the fault. What no one counted was what a node
holds *between* tasks: pages that the allocator keeps after a task frees them. They were given back only when the whole
machine was short, which a 4G limit on a 128 GB machine never is.

- *Give them back after every task.* Tried before: leaves cost 40% more CPU, since a page that is touched anew is dear.
- *A cgroup for the box.* The kernel would kill a node, where we want a task to wait, and it needs privileges.
- **Chosen:** each node reads its own anonymous memory (10 µs) and puts on the board what exceeds its running work's estimates.
  That counts against waiting work. When work waits for memory, or the box is half full, nodes with spare pages are rung
  and trim. A roomy box never trims, and a tight one always does.

glibc cannot trim the top of a thread's own arena, so nodes use one arena.

A first version measured only around tasks. With a 512M limit the nodes then held 825 MB, from taking inserts alone. Now a node
also looks after answering any call. The libraries and the pages shared with the parent process count once, as 100 MB.
Trimming only at nine tenths left no room for the next batches: inserts took a 768M box to 852 MiB. With that at a half, and
six times its size reserved for a seal in place of four, three runs peaked at 668 to 722.

Outputs could fill half of the memory, and a lone task all of it, which made one and a half. Moving outputs to disk on demand would
have been one more state. A fixed tenth for outputs needs none, and holds the main job's on a 32 GB machine.

## Refusing at submission

The first stage, the lookups and the scoring follow from the partitions' sizes. So does the root, if it takes every row. Otherwise
it takes at least k picks, but its sample may be any size: given points or zero weights can leave the leaves almost nothing to draw.
We refuse on those lower bounds. A *typical* size would refuse more jobs early, and some that would have run.

## Why the large job starved

1. Quick tasks ran at niceness 4 and long ones at 14, which is nine parts of a core to one. Now it is two to one.
2. A long task waited until all the memory in use left room for it, and quick tasks kept taking what came free. Now a lane whose
   first task is within the lane's share, or that runs nothing, has that memory set aside.

*Aging*, where a task that has waited long enough stops all others, was the alternative. It would let one large job's queue
hold up small ones for as long as that queue lasts.

## Why the small jobs then waited

With the core-set tree, on 6 cores, small jobs took a median 9 to 10 s beside the large one, and up to 21 s, against 2.2 s alone. We had compared them
with the wrong thing. A small job costs 7 CPU s, so four streams fill the box by themselves and take 6 to 7 s. No order of tasks changes that.
Reading the board every 1.5 s showed what was the scheduler's fault:

- The large job's leaves ran in the *quick* lane, ahead of younger jobs, for 12 s. Their estimate stopped growing at k = 2,000. It now grows as the root of k.
- A quarter of the memory held two quick leaves. Each lane now has half while both ask.
- A small job's root has every thread but keeps two busy, and counted as a full lane. It now counts half. Counting it as one core used 96% of the
  cores, not 88%, for the same median (5.8 s against 6.0). But six such roots would leave a long task a thirteenth of the box.

The slowest small job fell to 12 s, and the median stayed. A lower priority for long tasks could give small jobs at most the 3 s between 9.8 and 6.9. We did not
try it: past three to one, small jobs that use every core would slow a large one more than fourfold. What is left is the small job's own CPU time.

The coordinator divides a box's cores among a stage's tasks, without knowing how many fit in memory. At 768 dimensions and 4G the leaves ran one at a time, on one
thread. The node now gives each its part of the cores among those that fit: 1.5M rows took 20 s, against 32 (one run each, with cheaper leaves too).

## Busy is not dead

- The lease was renewed on the event loop that drives the jobs, so a loop that was 3 s behind lost them all, and their adoption
  overloaded the next coordinator. A longer lease would slow every real failover. A thread with its own connection renews it now.
- A reader that could not reach a holder made the driver run the holder's task again. Now the driver believes that only if it cannot
  reach the holder either, or the same reader fails twice.
- A task that waits for its turn looks late, and its backup then waited on another full box. The coordinator cannot know a box's
  load in time, so the node decides: it turns down a backup unless it has an idle core.
- An assignments download asked for each partition in turn, and each call to a paused machine took 2 s to fail. Now one failure
  gives up every result whose holder is down.

## Release 0.2.0

`python -m bench.sharing --cores 6` runs k = 50,000 on 1.6M x 64 beside streams of k = 100, each of which starts a job when its last has ended. With
`--memory 4G`, its 8 nodes held at most 2.6 GiB (PSS). One run at 7749574, on 6 cores of a busy AMD EPYC; small jobs are medians:

| Streams | A small job, with no large one | Beside the large one | The large job, which takes 16 s alone |
|---|---|---|---|
| 1 | 2.5 s | 3.6 s | 21 s |
| 4 | 6.9 s | 9.8 s (slowest 11.9) | 25 s |

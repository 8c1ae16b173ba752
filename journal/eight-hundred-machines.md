# Driving the main job on 800 machines of one core

## The problem

The job should take 1.3 times what its CPU time fills. [The first model](machines-do-the-work.md) said 1.27, but it had an invented plan, and no messages.
So `python -m bench.dispatch` now runs the real plan of 2 billion rows, the real driver and real lines with TLS against 800 stand-ins, whose tasks only hold a core.
It assumes 0.8 s for a leaf, 1.1 for scoring and 2 for the root, and moves no bytes. With speeds up to twice apart and 16 machines down, it first gave **1.53 and 1.50**.

| Seconds | At first | Now | The coordinator's CPU s | Its longest stall |
|---|---|---|---|---|
| leaves | 11.2 to 11.7 | 10.7 to 10.8 | 4.2 to 4.7 | 0.3 |
| their hop | 4.4 | 0.8 to 1.1 | 0.5 | 0.35 to 0.55 |
| mergers | 3.8 to 4.2 | 1.3 | 0.3 | 0.2 |
| hop and root | 2.3 | 2.2 | 0.1 | 0.1 |
| scoring | 15.4 | 14.8 | 5.7 to 6.8 | 0.3 to 0.4 |
| adding up | 0.9 | 0.8 | 0.3 | 0.2 |
| over what the CPU time fills | 1.50 to 1.53 | 1.26 to 1.29 | 11 to 13, from 19 to 21 | |

A coordinator that has no lines yet needs 4 s more to open them. A leaf sends 1 MB at 64 dimensions and 6 at 768, so a machine moves 13 or 75 MB in each hop, to 27 peers.
The largest task needs 0.46 GB at 64 dimensions and 1.8 at 768. A machine's outputs fit in its tenth of the memory.

## What each change gained

*Model* is `python -m bench.model`, on a simulated clock. *Stand-ins* is `bench.dispatch`. *Real* is a run on 52 machines with 2.5M rows each, made before the change.

| Change | How we knew | Gain by itself |
|---|---|---|
| Split regions take the hop too | A third of the real plan's mergers share a region's picks by leaves. Their pulls passed the hop by, and called hundreds of machines | Stand-ins: hop 4.4 to 1.9 s, mergers 3.8 to 1.5 |
| A hop spans empty regions | Each gap began a new column of tasks: 1,932, not 784 | Stand-ins: 1.9 to 1.0 s |
| Heartbeats go by the job's machines | They went by the orders of one step, which are few once a stage is under way | With the rest, a third of the coordinator's time. Not measured apart |
| Queued tasks are levelled along chains | Moves between neighbours stop at a difference of one task, and such differences add up across the graph | Model: 30.8 to 29.5 s |
| Paces tell fast boxes from usual ones | The root and the largest mergers went to any box of the faster half | Not measured apart |
| A task that was sent ahead also starts on an idle holder; the last two tasks give the pace | Real: scoring's median box idled for 2.5 s, as machines slow down for seconds at a time | Model with `--spells`: 0.3 to 2.3 s. Without, nothing |
| Idle boxes take queued mergers | Real: up to 9 s idle behind a box that was compacting | Not measured |
| No hop where bytes cost more than calls | Real: the hop moved 5.9 GB in 4 to 9 s, at 25 ns a byte, to save about 1 s of calls | Not measured again |
| Large sums are added six or so at a time | Real: a machine pulls 125 MB a second, and at 800 two tasks in turn would pull 60 MB | 0.8 s, by arithmetic |
| A dead machine's outputs are made again within their stage | They were missed only by the next | Model, `--strike 7`: 32.1 to 31.2 s, where no failure takes 28.9. With 30 machines: 40.5 to 35.9 |
| A loser stops at once | On one core it halved the next stage's speed | Not measured |
| A relay on the grid gets three times the patience | A piece takes three hops, and 800 machines that ask further up would swamp a few | Reasoned only |

## What failed, or was not built

- **A better forecast for moves between neighbours,** and not sending a box its last tasks ahead: 30.6 to 31.4 s in the model, against 30.8. The moves were at fault, not the forecast.
- **Mergers that take leaves' outputs as they come.** On one core the pulls' CPU time cannot hide behind the leaves. Only the leaves' tail of 0.6 s could, and the regions are dealt only once all have reported.
- **A root that takes offers as they come** could use the mergers' tail of 0.7 s. But which offers it takes follows from all their reports, so it would pull half as much again.
- **Preparing rows while the root runs.** On the real machines all reading of shares was 1.8% of a node's time.
- **Running a dead machine's tasks on any idle box.** Its twelve partitions have two other holders, so a late failure costs six tasks' time. Other boxes would have to fetch the rows from those two,
  which pays at 64 dimensions and hardly at 768. This is the largest gain left under failure.

## Small jobs

| Change | How we knew | Gain by itself |
|---|---|---|
| Tiny leaves run one at a time in a process | 24 nodes that each took 32 cores for their own needed over 60 s for 10,000 leaves of 400 rows. About 22 threads in each fought for the GIL | 3,000 leaves, 54 bundles at once on four cores: 48 to 33 CPU s, 23 to 13 s; one run each |
| A box's nodes take turns with bundles | The running bundles were often on one node | 3,000 leaves on four nodes: 10.4 to 10.9 s, now 7.7 to 8.5 |
| A node keeps the rows that pass a narrow filter until the job ends | Reading the filter's columns took 20 ms a partition, in each of two stages | Scoring reads nothing |
| The filter runs before the segments are put in order | Sorting and gathering were a third of that | One segment: none. With a tail: 15 to 17 ms, now 14. Eight segments: 27 to 34, now 18.5 |
| No task waits for the core of a far longer one | Real: on one core, each root held up all other jobs' stages. Tasks of 0.02 s waited for seconds | Not measured apart |
| A brief second attempt needs only a box with no quick queue, and waiting counts once toward being late | Real: twelve jobs waited 8 s for one slow box, while its neighbours refused to help | Not measured apart |

A filtered partition now takes 9 to 14 ms, of which half verifies its pages before and after they are used. Leaving out a third verification of some gained 5%, and was dropped.
Gathering a share from several segments costs 8 to 20 ms, or 1 to 2% of a task of the main job and up to a third of scoring at k = 100. Every kernel wants one matrix in the share's order, so the copy stays,
and `Live.parts` is gone. Moving each vector as one item gained nothing.

A small job with no filter costs about 5 CPU s on every machine of 2.5M rows. No scheduling brings that under 5 s on one core.

## Processes or threads

One box of four cores, whose nodes ran all tasks. Seconds, three runs each, one setting after another. A larger box was not measured.

| Nodes | 1 | 2 | 4 |
|---|---|---|---|
| k = 50,000 of 1.6M rows in 8 partitions | 18.8 to 19.3 | 17.9 to 19.3 | 17.9 to 18.9 |
| k = 100 of the same | 2.2 to 2.4 | 2.0 | 1.8 to 2.0 |
| the same, of the 1% that pass a filter | 0.83 to 0.91 | 0.61 to 0.67 | 0.52 to 0.67 |
| k = 100 of 400,000 among 1M rows in 10,000 partitions | 6.8 to 7.0 | 3.7 to 4.0 | 2.5 to 2.9 |

So the advice stays one node for each core.

## Under faults

After these changes, seed 5 of the fault campaign (`--wide --shrunk`, 30 faults, 499 selects) showed no violation. It was cut off in its last search of the disks for purged rows.
It shared four cores with another fault run. Its slowest select took 91 s, most of it in a root with `--min-gain` that had started over. Why that root was so slow was not found.
Its tasks are short, so it is not known whether any of its stages was levelled.

# The machine as the unit of work

## The problem

In 0.4.0 each partition cost an order, a turn, a thread, an output, and a slice for every puller. With 10,000 partitions on 50 nodes, k = 10 of 2,740 rows took
200 CPU s of the nodes and 7 of the coordinator. On 125 machines k = 50,000 took three times what its CPU time would fill. At 800 machines, each of 1,024 mergers would call every machine.

## What was built

The plan still has one task for each partition, and the in-process mode runs it as it is. So that mode is still the oracle. A `Bundler` between the plan and the driver
rewrites stages, and the driver's state machine is unchanged: a bundle or a hop is one more pure task.

| Design | Verdict |
|---|---|
| The plan makes runs of partitions | Not built. A plan may not know where files are, and a run that is not on one disk gains nothing |
| One task for all of a machine's partitions, split when it is late | Not built. The driver would need tasks that change shape, and a 1 s task gains 1% from it |
| **Bundles of about 0.25 s at most, of neighbours in the same files** | Chosen. Long tasks stay apart and can move |
| A gateway joins its machine's slices for each puller | Not built. It saves slices, but none of the 818,000 calls |
| Mergers pull leaves' outputs as they come | Not built. It hides those calls' wait but not their CPU time, and the mergers' buckets are known only after the leaves report |
| Two hops, with rows chosen by each partition's planned holder | Built first ("Run neighbouring partitions as one task, and add up by machine"). Each stolen task is then on a machine that nobody expected to call |
| **Two hops on a fixed grid, by where the outputs really are** | Chosen. A hop's name has a digest of those places, or a second driver would take another's sums for its own |

A filtered leaf's time is not known ahead. The bundler guesses that a twentieth of the rows pass. If all do, a bundle takes up to 5 s, and turns long on its node.

Scoring calls the kernel once for a bundle's rows. That needs sums which are exact by row, and they take 32 bytes a pick, not 8. At k = 50,000 a reply is 2 MB.
So 20 GB stay in the machines' memory, 25 MB on each, and 1.6 GB cross the network, where 8 GB did (by arithmetic). Leaves cannot be run together, since each one's picks decide the subset.

## On one box

Five cores of a busy box, 50 nodes, a million rows in 10,000 partitions. The figures of 0.4.0 were taken earlier on another box, and not in turns with these.
They also include the gain of tablets, which was not measured apart: with a file for each partition nothing is bundled.

| CPU s | Nodes | Coordinator | Of which |
|---|---|---|---|
| k = 10 of 2,740 rows, 0.4.0 | 200 | 7 | |
| with bundles, four runs | 7.5 to 8.4 | 0.33 to 0.47 | leaves 6, scoring 0.8 |
| k = 100 of 400,000 rows, two runs | 11.0, 11.2 | 0.5 | leaves 6.4, root 2, scoring 1.1 |
| k = 10, with cheaper leaves, three coordinators, and the box overloaded | 5.9 to 7.3 | 0.8 to 1.3 | leaves 4, scoring 1 |
| k = 100, likewise | 7.6 to 9.3 | 0.7 to 1.3 | 3.4 to 6.3 s; twelve at once 40 s |

The processes' upkeep during the job is not taken off. Scoring costs a partition 0.1 ms, and a leaf 0.4.

`python -m bench.dispatch --machines 400 --cores 1 --partitions 10000 --rows 100 --where "day < 20" -k 100` has real lines and a real coordinator, and tasks that only sleep.
A job took 1.24 s, of which the root slept 0.6, and 0.49 to 0.64 CPU s of the coordinator. 800 such machines took 13 GB, and were not timed.

## A model of 800 machines

[eight-hundred-machines.md](eight-hundred-machines.md) goes on from here, with the real plan. The benchmarks' options and defaults have changed since.

`python -m bench.model` runs the real driver on a simulated clock, for 2 cores a machine and 20,000 CPU s, which would fill 12.5 s. It assumes 1 ms a call and 0.2 ms a slice.
It has no bandwidth, no first packets, no broadcast, and neither the plan's time nor the encoding of orders. So a real run will be slower. The rows are in the order of building.

| | Even speeds | Speeds up to 2 times apart, and 16 down |
|---|---|---|
| No hops, and one task adds all sums: 818,000 calls | 1.63 times | |
| Hops: 51,000 calls | 1.29 | 1.53 |
| and levelling while a stage runs, with one spare task on a box, not two | 1.27 | 1.34 |

- Stealing by idle boxes alone was too late. A slow box's partitions have two other holders, which run out of work only at the end.
- The last job's paces no longer help (1.35), since the first wave of tasks shows them.
- What is left of 3.3 s: the root 0.8, the start and tail of the leaves 0.55 and of scoring 0.8, mergers that fill two cores in three 0.5, the hops and the last task 0.6.
- Preparing rows for scoring while the root runs was not built. Reading a share is a few percent of scoring it.

## First packets

On one network a packet waits, up to seconds, if its machine has not sent to that peer for half a minute. A puller has few calls open, so those waits would come one after another.
On the grid a machine's 56 peers are known before the plan is, and it greets them while the leaves run. With 16 machines down, about 1,000 calls still left the grid, and one is enough to hold a stage up.
So a dead machine's place has a stand-in from its row. A machine that dies during the job still causes such calls. The greetings' gain has not been measured, since one box has no such wait.

A broadcast follows the grid too. At 800 machines the origin sent 8 copies of the picks, and now each machine sends about two (by arithmetic).

## Traffic

`python -m bench.mix --nodes 5 --machines 5 --points 1000000 --partitions 60 --per-hour 1800 --strike pause` overloaded five cores: the slowest small job took 19 s, and the median 3.
The slowest ones all waited for their lone root, which took 9 to 10 CPU s at k = 1,000. That says nothing yet of a cluster with room.

## What went wrong

- A neighbour borrowed a bundle's offsets without their shape, and saw only its first member. The puller's count of its rows refused the job. The test of bundles ran on one node, and no cluster made bundles until tablets came.
- A job's last stage was never bundled at first, so fetching results took no account of bundles. The first such stage made snapshots wait for ever.
- Each node built the filters' parser in its first filtered task, for about 0.1 s on its event loop. It is now built before the nodes are forked.
- The cache of three gathered shares is gone. A job with no filter now copies a share that has several segments twice, not once. That cost was not measured.

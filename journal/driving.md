# Talking to machines, not to partitions

At 05bc88b a job on 1,000 nodes cost its coordinator 1.4 to 2.6 CPU s, in some 3,000 calls, and 0.4 s passed before a sweep's
first task. The mergers made 256,000 pulls, and the subset took 1.0 s to come down the relays. All of that is overhead of calls
and copies, so the aim was fewer of each. The options below were weighed by arithmetic; only the chosen ones were built.

## Orders

- *One HTTP call to each machine for each stage, with a streamed reply.* Some 530 calls at 0.3 ms is most of the budget of
  0.25 s, and the only way to stop one task is to hang up on all.
- *A WebSocket to every node.* Messages are cheap, but heartbeats from 1,000 nodes are not.
- *A tree of coordinators.* Every inner node would need the driver's handling of faults.
- **Chosen:** a WebSocket to one node of each site, which passes tasks on over the same kind of line. It keeps no state
  that matters: when a line breaks, its tasks are asked of their own nodes, which join the runs that are under way.

The driver's state machine is as it was, and so is its simulation.

## Pulls

One node already answered for its host, but by calling its seven neighbours for every merger.

- *Outputs as files in the box's folder.* They could rot, fill the disk, or outlive a crash.
- **Chosen:** an output lies, encoded, in an anonymous file (`memfd`). A neighbour asks its holder once, and maps it through
  `/proc`. It ends with its last user, and the file's random name shows that a descriptor has not been reused. Where mapping
  fails, or the output is on disk, the holder is asked for the slice as before.

Mergers go to a site's first nodes in every job, and nodes keep connections for five minutes, so a shuffle seldom shakes hands.

Pulling does not overlap the leaves' work. Which buckets go to which merger depends on every leaf's counts, so no merger is
known until the last leaf reports. A plan with fixed buckets would allow it, and would hide at most the slowest leaf's lag.

## The subset

At 300 MB/s one copy of 13 MB takes 43 ms. A tree with four children is four levels of four copies: 0.7 s. With two children it
is 0.6 s. Cut into 25 pieces, each with three relays, the origin sends three copies and a relay under three: about 0.25 s.
Pieces carry the digest of the whole, since two runs of a task need not encode their padding alike.

## A paused machine

Calls to it fail after 2 s, which is already all that a fault may cost. Shorter patience would take busy machines for dead. So
there are two steps: after 0.8 s the driver starts that machine's tasks elsewhere and cancels nothing, and only for one machine
at a time. A mistake then costs one machine's tasks. A puller likewise reports a silent site early and keeps its call open.

## A slow machine

Backing up a stage's last tenth would start needless attempts in every job. A slow machine shows as *all* its tasks being
unfinished, which chance does not explain: with 70% of a stage done, eight of eight has a probability of 0.00007.

## Measured

- The first `bench.dispatch`, the main job's 2,290 tasks on stand-ins for 125 machines, on an idle 32-core EPYC: a median of
  0.29 CPU s in six runs (0.24 to 0.37), without the plan's own time or the catalog's calls. That misses 0.25. The profile is flat:
  2,500 frames come in, most of them heartbeats, and fewer of those would find a paused machine later.
- Seven boxes of three nodes beside a local cluster, with TLS, on one busy host, k = 20,000 on 120,000 points: a machine paused
  as a stage began added 0.8 to 1.4 s to it, and 1.9 s just after another pause had raised the patience. A killed one added under 0.1 s.
  With the root's own machine paused, the root started again 1.7 s later. Whatever it had computed by then is lost besides.
- A wrong guess: pinging a silent node's neighbours looked free. With 1,000 nodes on 16 overloaded cores every machine was
  silent, and pings took most of the coordinator's time. Now neighbours are pinged for one machine at a time.
- 1,000 real nodes on one box could not show the saving. They share one box's cores, so the driver hands out
  tasks one at a time, as cores come free: 1.0 to 1.3 CPU s a job on a loaded host.

## Then at full size: 1.5 to 2.2 CPU s, not 0.29

That benchmark had left out the plan, etcd and the client. `python -m bench.dispatch` now has real coordinators, etcd, files and
lines. 1,000 nodes run in five processes, and their tasks replay real reports after sleeping as long as at full size. It gave
1.78 CPU s for k = 50,000 and 0.24 for k = 100, on the same 2,000 tasks. So our guess, that the cost was Python for each
partition, was wrong: that is about 0.09 s. The cost grew with a job's *length*.

| What | How it showed | Now |
|---|---|---|
| Heartbeats | 3,500 frames in a job | further apart as a stage is wider; the last few sites are pinged |
| The client's polls | 5 a second, with 3 calls to etcd each | one in 2 s, unless someone watches the progress |
| Looking for late tasks | every running task, ten times a second | only once a stage has a median |
| Garbage collection | single pauses of 0.27 and 0.5 s | modules frozen, a job's objects freed by their counts, a whole walk every 5 minutes |
| The mergers' sources | 1,000 URLs encoded for each merger | compressed once |

- *A tree of gateways, 11 by 11,* would cut the frames tenfold. But a paused inner node silences 11 machines, and the rule that
  "one silent machine is a fault, several are load" would need reports from inside the tree. Not built.
- **Rarer heartbeats** cost little, because early news of a pause was worth little. In a wide stage every core is busy until the
  median task ends, so a backup could not have started much sooner. Narrow stages and reruns keep the 0.25 s.

| CPU seconds of the driving coordinator: median (range) | Before | After |
|---|---|---|
| k = 50,000, 7 s long | 1.78 (1.54 to 1.97) | 0.55 (0.46 to 0.60), then 0.51 (0.48 to 1.11) |
| k = 100, 1.5 s long | 0.24 (0.21 to 0.53) | 0.31 (0.29 to 0.35); 0.22 to 0.29 at quieter times |

Both miss 0.25, and the short job has gained nothing that we could see. These include the upkeep that goes on at rest, 0.018 to 0.024
CPU seconds a second. The host was shared and busy, and that resting cost shows that its speed moved by a third. The benchmark's
2M rows make 64 mergers, not 255. What is left of a short job is about a third Python for each task, and the rest mostly its 400
messages each way. Only the tree of gateways would cut those.

A wrong turn: with rare heartbeats for mergers too, the driver would learn of a pause only from a merger's report, and then take half
a second to confirm it. So only stages that read partitions have them.

## The slowest machines, again

At full size a scoring task took 1.6 s and its stage 3.1, with about 37 backups. Reading the rules against that trace gave two
causes. Two backups often went to one box, which refused the second. And a box stopped counting as slow as soon as backups had
finished a few of its tasks, so the refused ones were never tried again. Now the verdict lasts, and a backup goes only to a box
that the driver knows to be idle.

- *Fewer tasks for a slow box from the start.* A box that takes a ninth task needs 1.15 to 1.25 times as long. A backup that starts
  at the median, on eight cores, ends at about the same time, and a wrong guess about a box then costs nothing.
- **Chosen:** a coordinator remembers each box's pace. A slow one's tasks get backups at the median, and it gets no merger.
  The pace is that of the box's *quickest* task: with the mean, chance made one box of 125 slow in the simulation.

This helps only a task that can use a box's threads. None of it has been timed on real machines yet.

## The root's own machine

Its failure cost the root's work so far, then that machine's leaves and mergers again. Now two boxes get no mergers, and both run
the root. The second also hides a slow machine, for 5 of the job's 3,000 CPU seconds. Any *other* machine that fails before the root
has pulled from it still costs a leaf and a merger, one after the other. A second copy of each merger's output would end that.
On 18 local boxes at k = 100, where the root does need every machine's leaves, its machine was paused during the pull. The root started
again 1.3 s later.

Aiming that fault took two tries. Each machine struck itself when its log said that it had the root, and so did the machine that took over.

## A root held every job up

Under traffic at full size, leaves that need 0.2 s took 1 to 2.9 s. Every job needs every box, and a root claimed all the cores of its
box for a second or two. So with eight jobs open, each wide stage waited for someone's root.

- *Count a root as one core.* The eighth leaf still waits for the first.
- **Chosen:** on 16 boxes or more, a root or one of a few mergers claims no core, and the kernel shares them. On fewer, claims stay:
  there they are what keeps many roots from running at once.

A killed coordinator's jobs waited 3 s for its lease. A refused connection is no sign of load, so they are now taken over at once.
Neither change has been timed at full size.

## Pulling through one event loop

The root pulled 299 MB in 0.94 s, and the last sum 41 MB in 0.14 s: the same 300 MB/s. We had put that down to the network, but the
sums' CPU time about equalled their wall time. So a task that has idle cores now has its site's other nodes pull for it, and maps what
they received. The gain has not been measured: a busy box cannot show it, and the tunnels may set the same limit.

Mergers still pull only after the last leaf. Their pull is 0.3 s, and backups shorten the wait that it could have hidden in.

## Handing over a share

A full partition in one file costs 5 ms: two checks of its 58 MB. With a second file, however small, it is put together for 15 ms
more, and for about 100 where fresh memory is dear. Under inserts that is every partition of every fresh snapshot, twice in each job.

- *Gather only the rows that the filter keeps.* It helps no unfiltered job, and every kind of task would have to say what it reads.
- *Skip the first check of a file that was just checked.* It saves 2.4 ms, and lets damaged bytes reach Arrow.
- **Chosen:** a node keeps the last three shares that it put together, for 10 s, and drops them when its box is short of memory.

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

- `python -m bench.dispatch`, the main job's 2,290 tasks on stand-ins for 125 machines, on an idle 32-core EPYC: a median of
  0.29 CPU s in six runs (0.24 to 0.37), without the plan's own time or the catalog's calls. That misses 0.25. The profile is flat:
  2,500 frames come in, most of them heartbeats, and fewer of those would find a paused machine later.
- Seven boxes of three nodes beside a local cluster, with TLS, on one busy host, k = 20,000 on 120,000 points: a machine paused
  as a stage began added 0.8 to 1.4 s to it, and 1.9 s just after another pause had raised the patience. A killed one added under 0.1 s.
  With the root's own machine paused, the root started again 1.7 s later. Whatever it had computed by then is lost besides.
- A wrong guess: pinging a silent node's neighbours looked free. With 1,000 nodes on 16 overloaded cores every machine was
  silent, and pings took most of the coordinator's time. Now neighbours are pinged for one machine at a time.
- `python -m bench.driving` on one box cannot show the saving. Its 1,000 nodes share one box's cores, so the driver hands out
  tasks one at a time, as cores come free: 1.0 to 1.3 CPU s a job on a loaded host.

Not built: a second root on another machine from the start, which would bound the cost of losing the first; and fetching the
root's inputs while the last mergers run.

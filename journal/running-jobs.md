# Running jobs

## The cluster does not know the algorithm

The algorithm was certain to change (two routings, three objectives, scoring, lookups), and fault handling had to be
written once. So the two meet in one contract, `selection/graph.py`: stages of tasks, where a task pulls a range of
buckets from a range of earlier tasks.

- *A driver that knows leaves, mergers and the root* would have needed its own recovery for each stage and each kind of
  job. Not built.
- *A general graph without barriers* could start a sum before the last partition is scored. The stages after scoring take
  0.15 s of a 57 s job, and every other stage needs all of the one before, so there is nothing to win.

The frame, `describe`, `score` and the assignments all run on that one driver.

Outputs are named by the job's digest, the stage and the index, not by a digest of the input bytes. The plan is pure, so
that names the inputs just as well, and an adopting coordinator can ask for an output before it has seen its inputs.

## Adoption keeps no progress in etcd

Recording each finished task would be 2,300 writes a job. Instead the placement is seeded by the job's digest: the next
coordinator sends the same tasks to the same nodes, and they answer from their caches, or join the run that is still going.

## Finding dead peers

- *Every node beats to every coordinator:* 1,000 nodes x 3 x 2 a second is 6,000 requests a second at idle, and it says
  nothing about whether a merger can reach a leaf.
- *A deadline for each call:* a merge may take 0.1 s or a minute.
- **Chosen:** ping a peer only while a call to it is silent. It is the same code on nodes and coordinators, costs nothing at
  idle, and sees one-way cuts from the side that suffers. The patience is counted in ticks of the caller's own loop, so
  a caller that was itself paused does not declare everyone dead when it wakes.

Pings miss one case: a peer that loses power and is back at once answers them, while the old connection hangs for ever.
TCP keep-alive probes end that connection; an incarnation number in each reply would have needed a first contact to compare with.

## Sharing a box

With 1,000 nodes on 32 cores, someone must say whose turn it is.

- *The coordinator:* there are several, and they would have to agree.
- *A lock file for each core:* a paused node keeps its locks. With 2 cores, one paused node stalls the box.
- *A scheduler process on each box:* a new thing to lose, list and restart.
- **Chosen:** a shared table in which each process writes only its own rows, and rows that stop beating stop counting.
  Races start one task too many, which costs a little time.

The driver also keeps only two tasks for each core in flight on a box. That keeps the table short, and leaves the rest
free to move if the box turns out slow.

## The relay is transport, not plan

Relay tasks in the plan would have had recovery for free, but the plan may not know which nodes share a box, so the
subset would have entered each box eight times. Instead an order names one relay on each box ([driving.md](driving.md)). Nodes that hold a copy
count as holders, so losing the root's machine during scoring does not rerun the merge.

## What the simulation found

2,000 seeded fault orders on 1,000 simulated nodes passed at the first try. The test of a refusal did not: with a
partition's three holders gone during the merge, the message blamed a merger's pull, the oldest symptom, and not the
partition. The driver now reports the trouble of the earliest stage.

A first draft refused any job after 600 s by default. That would have refused a sound job of 200M points on a small box.
Now only a job that is stuck is refused by default.

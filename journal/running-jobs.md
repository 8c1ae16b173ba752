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

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### How tasks and tables travel

A *crew* is the nodes that share both a box and a machine label. On real hardware that is one machine.

- A coordinator keeps one WebSocket open to a node of each crew. A stage is one message to each, and that node passes the
  tasks on to its neighbours. Answers come back together, with a heartbeat every 0.25 s while any is owed.
  In a job on more than 16 crews, heartbeats are rarer, up to 2 s apart, and the last few crews to finish are pinged.
  A line carries the partitions' sizes and the list of relays only once.
- Short tasks on neighbouring partitions with the same holders run as one *bundle*, of about a quarter of a second at most. It reads their files once, and has one output.
  A bundle that scores many picks may be longer, because it prepares them only once.
  Longer tasks stay apart, so that each can go to another holder. The trace counts the plan's tasks.
- A task reads its partition on a holder, unless the stage ends sooner with it on a box that must fetch the rows.
- With a filter, a task reads its columns first, and then only the rows that pass. If those are a tenth or fewer, its node keeps them for the job's later stages.
  It starts with the memory for a sixteenth of the rows, and asks for the rest if more pass. From a partition's second filtered read on, its node uses an index.
- Sums are exact and do not depend on their order, so each machine adds up its own first. The last task checks that every partition is in them once.
- From 48 crews on, the crews form a *grid*, and a machine calls only those in its row and its column: 56 among 800. Short stages such as `leaf.1` are *hops*,
  which gather outputs along each row for the tasks of one column. They belong to the round of their source. Up to 256 machines, a hop is left out if its bytes would cost more than the calls that it saves.
  A machine that is down has a stand-in from its row.
  As a job starts, each machine calls those neighbours, because on some networks a first packet takes seconds.
- A task pulls once from each crew, with four calls open for each of its cores. If the crews are fewer, it makes several calls to each.
  Each call has at most 256 KB under way, so that they do not overflow the network's queues. The node that it asks reads its neighbours' outputs from their memory.
- A task whose input would not fit pulls it a few sources at a time, while it runs. If a piece is lost, it starts over.
- A task that finds that it needs more memory takes it if the box has it free, and otherwise starts over. If the box is too small, it moves to a larger one.
- A table that every partition needs enters each box once, in pieces. The origin gives each piece to a relay in its row, which passes it
  down its column, and every box fetches it from its own row.

Each stage's `times` in the trace gives the median and the most that a task spent in `dispatch`, `pull`, `wait` and `run`.
`order` is the part of `dispatch` that is not spent in the coordinator's queue, and `idle` is the time from a box's last answer to the stage's end.
On ten machines or more, `finishes` says when half, nine tenths and the last three of them were done, with the tasks and the CPU time of each.

### When something fails

| Event | What happens |
|---|---|
| A peer is silent during a call for 0.4 s | It is pinged. If that goes unanswered for 1.5 s (up to 15 s while live peers are slow too), its calls fail. A first contact gets 5.5 s in all, and a long call half of its age, up to 10 s. A busy peer answers pings, because tasks run in threads of lower priority |
| A machine leaves its pings unanswered for 0.4 s | Its tasks start elsewhere too, and its outputs are made again if they are needed. On 16 boxes or more, a long stage makes its own again while it still runs. Nothing is cancelled. If several machines are silent, and they are over a tenth of all, that is more likely load, and the driver waits |
| A task's node fails | The task moves to another holder of its partition or, if it reads none, to the least busy box |
| A node joins, or comes back with another address or size | Running jobs use it as it is now, from their next task on |
| A task is late | Once it has taken 1 s more than twice its stage's median, in which waiting counts once, it also starts elsewhere, and the first answer wins. At most a tenth of a stage has such extra attempts, and for 30 s only on cores that are idle or that run larger jobs |
| Nobody waits for a task, as after a cancel | It stops counting against the cores at once. After 30 s, or at once if it has lost a race, it ends at its next call of a kernel, and frees its memory |
| A box is slow | The CPU time of its tasks shows it. It gets fewer tasks for the rest of that job and at the start of the coordinator's next. The root and the largest mergers go to fast boxes. Idle boxes also take over its queued tasks. On 16 boxes or more, queued tasks keep moving along chains of holders, so that all end together, and the last few also start on idle holders |
| The root's machine fails | On 16 boxes or more, a root runs on two from the start, if the second has a core to spare. Without a grid, neither has any merger's output |
| An output cannot be pulled | The puller names it and keeps what it has. If the holder is down, or fails it twice, the driver runs the source again, on another machine, and its sources if need be. If the puller may be the one that is cut off, it moves first, and the output stays until a second machine fails to pull it |
| A task can run nowhere | The job waits, and says for which partition. After 120 s, or its `--timeout`, it is refused |
| A coordinator is busy | A thread of its own renews its lease, unless the event loop has stood still for 30 s |
| A coordinator dies or pauses | Another adopts its jobs: at once if its port refuses connections, after about a second if its machine's nodes or etcd member are silent too, and else when its lease ends after 2 s. That one makes the same choices of nodes, and so finds the finished outputs |
| A coordinator cannot reach several machines | If its job has stood still for 3 s, it offers it to the others, once in each outage. Machines that have been down for over a minute count only if they are over a tenth of all |

Two coordinators may drive one job for a while. They compute the same answer, and only one can end its record.

### Where new things go

| A new | Goes in | Then |
|---|---|---|
| objective | `kernels/objectives.py` | follow arithmetic.md |
| file format | a `Reader` (`readers/reader.py`), as in `typed_tables.py` | add its endings to `FORMATS` and its class to `_READERS`, in `formats.py`. Bare arrays go in `arrays.py` instead. `rows/vector_columns.py` chooses the vectors for all |
| kind of table | a `Table` in `readers/tables/`, whose pieces the other readers take for files | recognise it in `finding.py`. On a node it may open files only through the confined filesystem |
| kind of job | a folder of `jobs/` that defines a `Kind` (`jobs/kind.py`), with its `next_stage` and `run_task`. `describe.py` is the shortest | add one entry to `KINDS` in `jobs/kinds.py`. `jobs/local.py` then runs it in process, and `Executor.stream` on a cluster, as in `tests/jobs/test_kinds.py`. Users reach it through a route and a command of its own. One with a verdict on each row states its `options` and `figures`, and gets a message in `api/verdicts.py`; `coordinator/jobs/verdict_run.py` then has the nodes store its rows. `match/` is the shortest |
| task on every partition, whose replies add up | a `Sweep` (`jobs/sweep.py`) | have its kind's `next_stage` yield it, and its `run_task` find it with `sweep_of`. For `select`, that is `_SWEEPS` in `jobs/select/plan.py` |
| route | a file of `jobs/select/` with `after_leaves` and a tagged `RootOrder`; `direct.py` is the shortest | add it to `decide`, `Route`, `_PLANS` and `_Order` in `route.py`. Leaves run before the route is known, so what it pulls must be a `Part` in `leaves.py`. Add it to `ROUTES` in `tests/golden/subsets.py` and `tests/tree/test_threads.py` |
| input of a task | a `Pull` with a `name`, among the task's `pulls` | read it by that name from `Inputs`. The order of different names does not matter |
| option of `select` | `Request` in `jobs/request.py`, with the default `UNSET` | add it to `client/options.py` and `cli/options.py`. While an earlier release runs, refuse it with `require_finished` |
| catalog table | a `Table` in a file of `catalog/` | give it an `InBackup` (`catalog/tables.py`), which says whether a backup saves, rebuilds or drops it. Add `by_uid` if its records belong to one collection. Backup and restore need no change |
| kind of file on the nodes | `KINDS` in `catalog/file_kinds.py` | say whether it `holds_rows`. A purge reads that, and a file of an undeclared kind cannot be named |
| stored format | a `least_format` on its record (`catalog/records.py`), or a version in `storage/container.py` | write it only once `is_finished` in `coordinator/upgrade.py` says so, and follow storage.md |

Nodes and the driver need no change for a new kind of job or task. A task states its `memory`, and may use no clock, unseeded random number
or float BLAS. A new kind, or a change to a task's order or output, raises the algorithm's version, so that no earlier node is sent it.

Testing says how to run the tests and how to write one.

# Compute-only nodes

Every node stored files. Six borrowed nodes that joined four and left minutes later took 30% of a collection out of reach.
And new machines did only a third of the first job, since tasks ran only where their rows were.

## Membership: a table of their own

| Option | Why not, or why |
|---|---|
| A flag on `NodeInfo` | `members.nodes` is read in 60 places: placement, surveys, drains, the electorate, the roll, restores, the upgrade's gate, transfers. Each would need a filter, and one that is missed loses data or blocks a restore. Release 0.6.0 would also ignore the flag and send copies |
| A table of their own (**chosen**) | Only the fleet of the jobs, `status`, `nodes list` and the purge's last step read `members.workers` or `members.compute`. Storage cannot meet them, whatever is added later |
| An etcd lease for each | 6,400 nodes would renew 640 leases a second. And a node that can call but cannot be called would stay a member, and hold up a purge for good |

So the steward pings them and forgets one after 60 s of silence. Each asks a coordinator every 10 s whether it is a member, which is answered from memory.

## The cache: memory, not disk

| Option | |
|---|---|
| Files with names | A killed node leaves rows on a borrowed disk, where no purge reaches them. They would need digests too |
| Files without names | That solves the first, but they can still rot. And a disk is no faster than the fetch that it saves |
| The heap | The board counts it against the tasks' memory, so it would have to be given back whenever a task waits |
| Anonymous shared memory beside `--memory` (**chosen**) | It ends with the process, goes back to the system at once, and takes the half of the machine that a storage node leaves to the page cache. At the target, 800 such machines keep 1.9 GB each |

Jobs read their partitions in a cycle, so plain LRU has no hit at all once they do not fit. An entry therefore makes way only after a minute without use.

A purge cannot simply tell the nodes at its start: a running job could fetch the old files again. It asks in its last step, once no holder in reach has them.
It first lists what a node has or awaits, and then evicts what the catalog does not list. So other collections stay warm, and a fetch that is under way is not kept.
A silent node makes the purge `waiting`, as a storage node does, until it is forgotten. By then it has dropped everything if it runs, since it does so after at most 45 s without an answer.

## Where a task runs

A fetch of 90 MB over loopback, in ns for each byte (three runs, on a busy AMX machine):

| | CPU of the taker | CPU of the holder | wall |
|---|---|---|---|
| plain | 1.40 to 1.47 | 1.41 to 1.52 | 3.3 to 3.7 |
| TLS | 2.38 to 2.49 | 2.01 to 2.08 | 4.5 to 5.0 |

The driver charges 4 and 2. A partition of the main job, 300 MB, thus costs its taker 1.2 s, about as much as its leaf task. That is why the cache matters.

- **Stealing alone** would do nothing for the main job. It has 12 tasks for a box of 8 cores, and a box is sent 11 at once.
- **Counting a compute-only node as a fourth holder** needs almost no code, but levelling counts tasks, not bytes. Small jobs would fetch rows to save milliseconds.
- **Chosen:** level among the holders, then move tasks to *takers* in three passes: to the node that this coordinator knows to be warm, to the partition's place on a hash ring, and from the last box to the idlest.
  Idle boxes may later steal tasks whose rows they have, or that take twice as long as their fetch.

The ring is for the other coordinators, which know nothing of this one's jobs. My first version filled it only up to the end that free fetches would give. Half of the moves then fell to the third pass,
and a second coordinator hit 56% of the time (50 + 50 boxes). With the fetches in that end, and three tries on the ring, it hits 99% of the time on 800 + 800 boxes, and 95% on 800 + 40.

In the model of `tests/coordinator/test_offloading.py`, with 10,000 partitions of 300 MB and 800 + 800 boxes, the fullest box has 13 tasks without takers, 8 in the first stage and 7 from then on.
Choosing takes the coordinator 0.22 to 0.36 s for each such stage, against 0.03 s without takers. So takers with under 2% of the holders' cores are ignored.

## What they gain

One round of `python -m bench.compute_nodes --points 600000 --partitions 8 -k 5000 200 --cores 2 --machines 1 --jobs 3`, at 768 dimensions on a busy AMX machine, before the ring was improved.
All results had the same bits. Seconds:

| | k = 5,000 | leaf | merge | root | score | CPU seconds | k = 200 |
|---|---|---|---|---|---|---|---|
| 2 cores | 56.2 | 15.7 | 30.3 | 2.4 | 7.2 | 81 | 9.6 |
| 2 + 2, first job | 31.4 | 7.9 | 15.9 | 2.5 | 4.5 | 76 | 9.0 |
| second job | 28.4 | 10.3 | 12.3 | 1.5 | 3.6 | 74 | 7.4 |
| third job | 25.6 | 7.3 | 12.8 | 1.5 | 3.3 | 71 | 6.8 |

That is 1.98 and 2.20 times as fast, or 1.8 and 1.9 times after allowing for the first run's higher CPU time. **It has only one run without them, so the target of 1.7 is not confirmed.**
Three alternating rounds at k = 50,000 on an idle machine are still to be run: `python -m bench.compute_nodes`, with its defaults.
A job that is one large task gains nothing from its leaves moving. At 400,000 x 256 on one core the root was 60 of 66 s.

### On 50 + 50 machines

Two-core machines took the main job on 202M rows from 381 to 278 s, which is 1.37 times. Half of them had ended scoring after 145 of its 176 s, and the storage machines came last: serving rows had slowed them, and an idle taker could not steal a task that it had to fetch.
It now can, if the task is long. In the model of `test_offloading.py` at that size, with holders half as slow again, scoring takes 150 s for 180, and the same as before where holders are as quick or quicker. That has not run on real machines.

One task there waited 150 s on its node. The board took a job's tasks by the job's start, which each reckons from its own order. So one whose order had travelled longest could lose to every later task, and was then run twice.
The age now counts only nine tenths, which puts a job's tasks in turn. We found that by reading, so the 150 s may have had another cause.

## Faults that the tests found

A test pauses all of them until they are forgotten, wakes them, and expects the next job to use them. It failed for three of twelve seeds, each for another reason:

- A node that had been marked as ailing kept that mark after it had left. Sixteen such dead nodes would also have stopped the search for ailing ones for good.
- The coordinator that drove the job had not yet read the members, though `status` on another had counted them. A job now reads them as it starts, beside its snapshot's files.
- The minute of silence was counted from the end of the first failed ping.

If they reach the coordinators but not the holders, a simulated job took 9 to 13 s longer, and each job pays that again.

## What stands in the way

- A coordinator's first stage on a snapshot takes every cache for cold, and moves 42% of the tasks in place of 49%. Asking 6,400 nodes what they hold would cost more.
- The root is one task, and gains nothing. Neither does a small job with k = 200, of which the root is half.
- Network speed is a constant. On links below about 2 Gbit/s for each core the first job fetches more than pays.
- Annotations' entries are fetched for each stage. A storage machine that takes a task keeps no cache, since a purge would then have to reach every node's memory.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Which tasks they run

Mergers and roots read no stored rows, so they run on any node. A task that reads a partition must first fetch its rows from a holder.
It goes to a compute-only node only if the stage would end sooner for that, with the time of the fetch counted at both ends.
So a large job uses these nodes at once, and a small or filtered job mostly stays with its rows, unless an earlier job has brought them over.
One that ends early also takes long tasks that still wait on their holders. The same rule gives tasks to any storage machine that holds none of a collection's partitions, but those keep no cache.

Writes, imports, exports, repair and merges of files run only on storage nodes.

### The cache

A compute-only node keeps the rows that it has fetched in memory, and later jobs send the same partitions to it.
`--cache` limits those rows for the whole machine, and its nodes get equal parts. That memory comes on top of `--memory`, as a storage machine's page cache does.
The default is half of what `--memory` leaves of the machine's memory, and at most as much as `--memory`.

Rows make way for others once they have not been read for a minute, and go after an hour. A partition that does not fit is fetched for each stage.

A purge has every compute-only node drop the rows of the files that it has replaced. It waits for a silent node until that is forgotten, and not for nodes that join or fall silent later.
A node drops all its rows once it has reached no coordinator for 45 s, and also when it finds that it has been forgotten, as after a long pause.

### When they fail

Losing any number of them, even all at once, only makes their tasks run again elsewhere. `medoid status` counts them apart, and stays healthy without them.
If one reaches the coordinators but not the storage nodes, it delays one job of each coordinator by about 10 s, and is then passed over until it reaches them again.
One that has been silent for a minute is forgotten, and joins again by itself if it comes back. `medoid nodes remove NAME` forgets one at once.

In `status --json` and `nodes list --json` they have `"compute_only": true`, and in the metrics the role `compute`. `status --nodes N` counts those that are up.

`python -m bench.compute_nodes` measures what they gain on your hardware.

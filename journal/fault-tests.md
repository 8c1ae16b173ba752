# The fault tests

This entry says how each [promise](../docs/promises.md) is checked, what the workload does and which faults strike it, as of 0.7.0.
[checking-promises.md](checking-promises.md) has the reasons for this design, and the runs.

## The check of each promise

| | Promise | The checker's test |
|---|---|---|
| 1 | An acknowledged insert or delete is durable, and counts in every snapshot and job started afterward. A write of up to 16 MB is atomic and takes effect once. | One order of the writes, true to real time, must explain the rows of every snapshot. The vectors and attributes must be those sent, bit for bit. |
| | An import takes effect once and whole, in the order in which it started. An unfinished one changes nothing. | It is one write in that order, and no snapshot may show a row of one that is stopped or abandoned. Imports overlap, stop and resume while their rows are replaced and deleted. |
| | A transfer goes on without its client or any one machine. `--skip-known` passes over just the unchanged files. An export's folder never looks whole before it is. | Counts and rows are held against the files. The folder is listed while the nodes write it. |
| | An annotation's entries are as durable as rows, and a job reads those of the snapshot that it names. | They are checked like rows, and the checker joins them itself. |
| | `dedup`, `match` and `downsample` give each row its verdict, the same as in process. `--save-as` stores just that, and shows none of it early. | Each cosine is recomputed in float64, and each job is replayed with another number of partitions. Snapshots are asked for while a job saves. |
| | A purge takes the entries that name its rows, and no others. | Another team's annotations are read before it, after it, and after a restore. |
| 2 | A job runs on a named snapshot, which never changes. The same snapshot and request give the same result under one algorithm version, across crashes, restarts and recomputed tasks. | Snapshots are read again and jobs are repeated with `--recompute`. Every job is also replayed in process, and must give the same bits. |
| 3 | A result holds k distinct IDs, all in its snapshot: fewer only if fewer can be picked, or by `--min-gain`. Its value is exact to 1e-9 relative. | The value and each gain are recomputed in float64, by code that shares nothing with medoid. |
| 4 | A job whose partitions cannot all be reached is delayed or refused, never answered with data missing. | `points` and `represents` are recounted. Other tests take away, or damage, every copy of some partitions. |
| 5 | On planted instances with a known optimum, a subset reaches at least half of single-machine greedy. | One collection has planted clusters, which also test `certified_share`. algorithm.md has the harder instances. |
| | A request that arrives late or twice changes nothing once it has been answered, and never a later collection of the same name. Over HTTP, a header or a name tells a repeat from a new request. | Each collection that has the name is checked alone, and may hold only the snapshots and imports that its user asked for. |
| | A kept job stays until it is deleted or one of its picks is purged, and a cancelled one has ended for good. No coordinator accepts a revoked token, also after a restore. | Kept results and their assignments are read again and recomputed. Each coordinator is shown each revoked token. |
| | A backup holds every write that was acknowledged before it began. | The restored rows are checked like those of a snapshot that was taken during the backup. |
| | No pick is near a row to avoid, and a job is refused only where a rule says so. | Both, and `near_copies`, are worked out from the snapshot's rows. |
| | After an accepted loss, a row that was deleted or replaced is not served again, unless an admin allows that with `--keep-outdated`. No snapshot answers without some of its rows. | Other tests lose each kind of file, and three machines under load, and compare the rows with what was acknowledged. |
| | A refresh is exact and repeatable, and keeps nine picks in ten. Early picks are the result's. An outside set counts as if it were in the snapshot. An update leaves no row without a verdict that holds. | [checking-refreshes-and-kernels.md](checking-refreshes-and-kernels.md) has each check. |
| | A subset takes two or three rounds. | Each result's trace. |
| | A valid request within the limits fails only with `Unavailable` (exit 3), and an accepted job always ends. | Any other error is a violation, and so is a traceback in a log. |

## The workload, the checker and the faults

The tests in `tests/faults` see medoid as users do: through the Python client, the HTTP API and the command line.

**The workload** has three teams and a read-only guest on five collections of uneven size and traffic, one of which grows a hundredfold and splits. Twelve users insert,
replace, delete, take and delete snapshots, score, and select with every objective, both routings, two and three rounds,
filters, weights, groups, target sets, rows to avoid, and given and excluded points. A third of the rows are exact copies, so ties matter. Writers fight over the
same rows, and two give up early, which leaves writes of unknown outcome. Two more users each give one name to one
collection after another, which they fill by imports, change, list and drop. Another writes the same few IDs again and again, keeps a job on them, and purges them. The result must stay unless it picked one;
at the end the disks are searched for their vectors, and a restore must give all the other rows. Another keeps, cancels and deletes jobs, and revokes tokens. One of the twelve exports old and new snapshots to files, at times interrupted and resumed; the files must hold the snapshot's
rows and import to its digest. `--extremes` adds a collection with large writes
and segments, one with 150 partitions, and one of 768 dimensions. `--corpus` adds users of annotations, `--save-as`, `dedup`, `match`, `downsample`, and imports and exports by the nodes. `--governed` adds users whose tokens and locations are revoked during imports, and who purge beside imports and namesakes. `--rivals` adds four users whose imports into one collection overlap, and are stopped, resumed or abandoned.
`--regulars --quick` has only writers, importers, and users who refresh, ask for early picks, bring outside sets and update verdicts. It lowers thresholds so that small data leaves memos, is read by blocks and goes by pools.
`--veterans` adds purges to those, and a user whose token is revoked while a refresh or an update runs. With `--restore` they refresh and update again afterward. `--savers` is a cheap set of users who only have things stored.
The history records each call, each reply and each snapshot's rows, in about 1 MB a minute.

**The checker** reads only the history. What it cannot check, such as a result whose snapshot was never read, is a violation.
Its own tests plant sixteen bugs, among them an early acknowledgement, a dropped partition, a partition counted twice, a stale
replica, an unstable tie and a late delete. Run it on the commit that the cluster ran, since it replays the jobs.

Both work on any cluster, with faults of your own making:

```sh
export MEDOID_URL=... MEDOID_CA=... MEDOID_TOKEN=...     # an admin's token
python -m tests.faults.workload history.jsonl --seconds 600
python -m tests.faults.checker history.jsonl
```

The workload leaves its `check-*` collections and its teams' tokens behind, so use a cluster that is meant for tests.

**The faults** strike a cluster of four machines on one box: 8 nodes, 3 coordinators and 3 etcd members. A seed fixes the
schedule, though not the timing of threads. Each fault hits a node, a coordinator, an etcd member or a whole machine, during
a seal or a given stage of a job, for 0.3 to 12 s (`--hold`). The next waits until the cluster is healthy. Every fourth seed
strikes up to four machines at once instead, or kills everything. Every third takes backups meanwhile, and ends by losing the catalog
and restoring one, after which a purge must still clear the disks (`--restore`). Half of those restores lack one machine's nodes, for which the purge must wait.
Half of the seeds drive jobs as a large cluster would, with twins, jobs of every size, slow boxes relieved and outputs on disk (`--wide`).
Two in five also lower the tree's own numbers, so that a few thousand rows take the routes of millions (`--shrunk`), and three in seven have `--extremes`.
With `--racks` (needs root), each of the four is a rack of three machines with two nodes each, and is struck as one. Two of those machines die for good at the start, or as many as `--dead` says. `--in-a-rack 13` makes 52 machines of one node.
Each time a node starts it gets 1 to 4 cores, and the kernel of one kind of CPU. The replay has one thread.

| `--kinds` | Fault |
|---|---|
| `kill`, `restart`, `pause` | SIGKILL and a later or immediate start; SIGSTOP |
| `wipe`, `old_disk` | back with an empty disk, or a copy from seconds or minutes before |
| `flip`, `flip_offline` | a flipped bit in each of up to 300 files, while running or stopped |
| `full_disk` | no space left (needs root) |
| `cut`, `cut_link` | all packets dropped, to everyone or to one machine; users may still get through (needs root) |
| `mute`, `deaf`, `cannot_call`, `cannot_be_called` | packets, or connections, dropped in one direction only (needs root) |
| `lossy` | three in ten of the packets that it sends are dropped (needs root). Only if named |
| `late` | requests of users, coordinators and nodes, those to etcd too, are held back or copied, and delivered once or twice up to a minute later |
| `unseat` | an etcd member is killed, paused or wiped, and stays away until a spare has its seat |
| `replace_node` | a node is added; another is drained, then destroyed |
| `relabel`, `twin`, `retire_machine` | a machine's nodes get another label; a second node has one's name; all are drained and destroyed, and new ones take their ports. Only if named |
| `move`, `unmount` | a node comes back at another address; the recovery location is an empty folder. Only if named |
| `overload`, `slow_disk`, `power_cut` | 300 more writers with no rest; 0.2 s more for each sync (needs strace); all are killed, and must serve again without the target. Only if named |
| `blackout`, `blackout_twice`, `blackout_wipe` | all are killed at once; again while they recover; one machine comes back empty. Only if named |
| `flood` | one more team sends inserts from up to 8,000 callers, until they get 429. None of those may be stored, and no other team refused. Only if named |
| `flip_records`, `flip_records_offline`, `flip_records_blackout` | flipped bits in the keys or revisions of every kind of record on one etcd member: while it runs, while it is stopped, or while the whole cluster is. Only if named |

With `--volatile` (needs root and loop devices), every kill is [a power cut that drops unsynced writes](checking-the-release.md#power-cuts).

`tests/faults/test_borrowed.py` adds compute-only nodes, and keeps machines away until the cluster has removed them.

`make test` runs about 55 faults, four of them for 35 to 150 s, and skips those that need root, `ip` and `nft` where these are missing. For more:

```sh
python -m tests.faults.campaign /tmp/campaign --seeds 1-8
python -m tests.faults.campaign /tmp/corpus --seeds 1-8 --corpus
python -m tests.faults.campaign /tmp/racks --seeds 1-8 --racks --kinds kill,pause,wipe,cut,lossy,full_disk
python -m tests.faults.delays
python -m tests.faults.ailing /tmp/ailing
```

One box cannot show clock skew or network delay. Those take real machines.

## Figures of 0.3.0 and 0.2.0

Seven runs of release 0.3.0 struck for 700 to 1,050 s each, side by side on one overloaded AMD EPYC machine, so the times are noisy.
Four of them, with 1,448 of the faults, had collections of a tenth the usual size and held each step for a second or less.
[The journal](checking-promises.md#the-campaign-on-030) has their commands.

| | One box | Real machines |
|---|---|---|
| Faults | 1,619 | 116 |
| Of those, with no other at the same time | 83 | |
| Operations | 47,429 | 15,042 |
| Acknowledged writes | 28,293 | 10,964 |
| Writes of unknown outcome | 173 | 131 |
| Readings of snapshots | 4,530 | 853 |
| Results | 5,362 | 1,028 |
| Purges; restores | 125; 2 | 27; 0 |
| Violations | 0 | 0 |
| Longest insert wait, under single faults | 6.8 s | |
| The same, under several | 13.5 s | 5.9 s |

The box met 462 kills and restarts, 107 pauses, 695 cuts, 125 full disks, 47 empty or old ones, 50 damaged ones, 121 spells of late requests, 5 etcd members
that stayed away and 7 replaced nodes. Its selections took every route; 638 searched for hubs, 381 read in pieces, and 251 had 384 or 768 dimensions.
In the wait of 13.5 s all four machines had been killed.

Expiry and storage quotas are tested apart, and meet no random faults. A rolling upgrade meets only kills, restarts and pauses. Nor are the times checked that a purge is said to take.

The real machines were 8 two-core AMD EPYC virtual machines with TLS and 16 nodes, with the thresholds of `--wide`. A ninth ran the workload with `--extremes`.
In 11 minutes they met 34 power losses that drop unsynced writes (15 on all eight at once), 19 pauses, 17 partitions, 12 kills, 11 spells of late requests,
9 wipes of one machine's disk, 6 clocks that jumped by 10 minutes, 4 slow disks and 4 lossy links. No fault waited for the cluster to heal from the last.
Their disks were not searched for purged rows.

`python -m tests.faults.delays --points 600000 -k 2000 --repeats 2` runs a three-round job of 2 to 3.5 s on 12 nodes
on 4 machines of the box, with inserts running. The failure lasts until the job has ended. Every job returned the same IDs and value.
The table is of release 0.2.0, on a busy AMD EPYC, and was not measured again. It has the seconds added to the job, as the mean (and the worse) of two runs, and the longest insert wait.

| Failure | in round 1 | in round 2 | in round 3 | insert |
|---|---|---|---|---|
| kill a node | 0.3 (0.4) | 0.1 (0.3) | -0.3 (-0.1) | 0.2 |
| kill a machine | 0.7 (1.1) | 0.1 (0.1) | 2.2 (2.5) | 2.2 |
| kill the machine that drives the job | 1.3 (2.1) | 1.0 (1.2) | 2.1 (3.4) | 2.1 |
| pause a node | 1.5 (1.7) | 0.8 (1.0) | 1.2 (1.3) | 0.1 |
| pause a machine | 1.4 (1.6) | 2.3 (2.9) | 1.9 (2.3) | 2.6 |
| pause the machine that drives the job | 4.7 (6.2) | 4.1 (5.4) | 4.6 (5.8) | 2.6 |

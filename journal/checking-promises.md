# Checking the promises

The checker was written from the promises and the user documents, without reading the coordinator, the nodes or the
catalog. The bugs that it found are in [faults-found.md](faults-found.md).

## What is promised, and what checks it

"Yes" means that the workload does it under faults and the checker would report a breach. Tests elsewhere use chosen
faults or none, so they miss the races that nobody thought of.

| Promise | In `tests/faults` | Elsewhere, or what is left |
|---|---|---|
| 1. An acknowledged write is durable, and in every later snapshot | Yes: `check_rows`, and a fingerprint of each export | One box cannot lose unsynced writes |
| 2. The same snapshot and request give the same subset | Yes: snapshots read again, jobs recomputed, every job replayed in process | Nodes have 1 to 4 threads and each native kernel. Other CPUs: `tests/cluster/test_promises.py` |
| 3. At most k distinct IDs of the snapshot, and an exact value | Yes: recomputed in float64, with gains, columns, weights and given points | |
| 4. No answer with data missing | Yes: `points` and `represents` recounted; `test_missing_data.py` | |
| 5. Half of greedy on planted instances | Weakly: tight clusters in 2,000 rows | Stars and decoys: `tests/tree/test_planted*.py`, without faults |
| Two or three rounds | Only as the trace reports them | `tests/cluster/test_rounds.py` counts the traffic |
| The plan ignores nodes and load; every attempt gives the same bytes | By its effect: about half of the jobs retry a task, and all match the replay | Tasks' bytes are not compared |
| Each partition is scored exactly once | Yes: a planted bug counts one twice | |
| Only etcd is mutable, and no process drives all jobs | By its effect: any process is killed or wiped, and no patient user is refused | |
| A late or repeated request takes effect once, on what it named | Yes: `late`, names that are used again, listings of snapshots and imports | Tokens, drains, cancels: `tests/cluster/test_late_calls.py` |
| Only what was retired is deleted | Yes: old snapshots are read beside deleted ones | Runs must outlast the 30 s delay |
| Nothing grows without bound | No | `tests/data/test_lifetimes.py`, `bench.storage growth` |
| Traffic follows k, not n | No | `tests/tree/test_tree_plan.py` |
| A valid request fails only as `Unavailable`; an accepted job ends | Yes | A job counts as stuck after 600 s |
| After one machine's failure the cluster heals by itself | Yes, but on the word of `status` | `tests/data/test_repair.py` lets the refilled machine stand alone |
| Each row of an import takes effect once | Yes: two users import; `test_imports.py` | |
| Splits keep old snapshots, and keep partitions under `split_at` | Yes: one collection grows a hundredfold | The size is checked on the last snapshot only |
| `--balance`, `--stratify`, `--candidates`, `--represent`, `--min-gain`, `auto` | Yes: each group's share and every value are recomputed | Where a least gain stops, and what `auto` chooses, rest on the replay |
| A purge retires snapshots and results, spares other snapshots, and clears the disks | Yes; the nodes' files are searched for the vectors | IDs, attributes and backups: `tests/data/test_purge.py` |
| `--avoid`, `near_copies`, and refusals | Yes: recomputed from the rows. A refusal must be due, and one that is due must be made | The limit on rows to avoid: `tests/client/test_avoid.py` |
| A restore goes by the roll: purged rows stay out, and later purges reach the kept backups | Yes: any of the three kept backups is restored, a purge follows, and the disks are searched | Files out of reach, and a purge stopped at each step: `tests/data/test_purge_restores.py` |
| After a restore, a purge waits for the nodes that have not joined | Yes: half of the restores lack a machine | Refusals for two machines' disks: `tests/data/test_restore_no_location.py` |
| A kept job outlives expiry and a restore | Partly: it stays listed, holds its snapshot and reads the same, and a deleted one stays gone | Expiry and restores: `tests/cluster/test_kept_jobs.py` |
| Assignments name each point's nearest pick | Yes, for kept jobs | The similarities are not compared |
| A cancelled job has ended for good | Yes | |
| Snapshots and jobs expire | No: runs are shorter than the lifetimes | `tests/data/test_lifetimes.py` |
| A spare takes a lost etcd seat | Partly: nothing may be lost, and the moves are counted, but none is demanded | `tests/operations/test_etcd_spares.py` |
| Nodes are added and drained with no change to subsets | Yes: `replace_node` | |
| A backup holds every earlier write, and restores | Yes: `--restore` | No fault strikes the restore itself |
| Teams' storage quotas | Only that none refuses wrongly | `tests/operations/test_quotas.py` |
| Roles, and revoked tokens | Tokens: yes, at each coordinator. Roles: only that none refuses wrongly | `tests/operations/test_access.py` |
| Input past a limit is refused, and nothing of it stored | No: the workload sends only valid requests | The tests of each limit |
| Nodes stay within `--memory` | No | `tests/cluster/test_memory.py` |
| Stored data opens in later releases | No: every process runs one commit | `tests/golden/`; `tests/release` upgrades under this workload |
| An export holds its snapshot's rows and digest | Yes, also when interrupted | |
| A traceback in a log is a fault | Yes | |
| Twins, lanes, threads, paces, spilled outputs and tables in pieces change no result | Yes: `--wide` lowers their thresholds | That small jobs go first: `tests/node/test_lanes.py`, `bench.sharing` |
| A task that reads in pieces gives the same subset | Yes: `--shrunk` | Its memory: `tests/tree/test_tree_plan.py` |
| A job that cannot fit is refused, not answered badly | No | `tests/cluster/test_memory.py`, `tests/tree/test_sieve.py` |

The largest gaps are expiry, an upgrade a machine at a time, and promise 5 at size: none meets random faults.

## Knowing what a snapshot holds

A job's value can be recomputed only from its snapshot's rows, and writes that race with a snapshot, or whose outcome is
unknown, leave those open.

| Option | Verdict |
|---|---|
| Stop the writers around each snapshot | Hides the races between a commit and a seal, which are the point |
| Search for a set of writes that explains the value | Exponential in the racing writes, and a wrong value might be explained by luck |
| Export each snapshot, and check the export against the writes | Chosen |

Each row carries the number of the write that made it, and its vector follows from its ID and that number. So an export is
recorded as its difference from the last one plus a digest: 0.6 MB for a first run of 40 s, loading included. An export
that agrees with a wrong job does not help the job, because the export must also be explained by the writes.

The check of writes is not a full search for a linearisation. It tests each row against real time, treats a write as done
once any snapshot shows it, and looks for a cycle among the orders seen. On one row and four writes it agrees with trying
every order (300 seeded histories). It can miss a delete of unknown outcome that took effect on only some of its rows.

Every job is also replayed in process. Without that, an unstable tie is seen only if that very request is repeated and
the tie falls the other way. The replay shares medoid's code, so it supports promise 2 only.

## Reaching every route

The workload's collections have at most 120,000 rows, and its nodes had one core each. Nothing said which routes its jobs took. Counted from
the traces of 245 of its requests, none read in pieces or ran its leaves again, and 3 had their demand in a few rows.

| Option | Verdict |
|---|---|
| Collections of millions of rows | The checker makes every snapshot's rows again and replays every job, so a run would hold a few dozen jobs |
| Only `merge_capacity`, as before | Reaches the mergers, but no task ever lacks room |
| Lower the tree's numbers in the cluster and in the replay (`--shrunk`) | Chosen, for two seeds in five. The others keep the numbers that users have |

Two kinds of request were added: a weight that is heavy in one row of 120, and a list that excludes all but one partition. Each report now counts its
routes, and a test without a cluster requires that the workload's requests take all thirteen.

A route's name hides its branches. Line coverage of 500 requests in process was 96% of `jobs/`, `tree/` and `greedy/`. Most of the rest is refusals and other kinds of job.
It showed that no graph ever had too many edges, so `--shrunk` now lowers that limit, and lets only a k up to 30 race. Still unreached: a leaf's search on the frame's axes, and
`auto` where most rows are near copies. Nothing counts how often the thresholds of `--wide` are passed.

## Cutting the network

Proxies need no root, but cannot tell who is calling, so they cut a process off from everyone or no one, and TCP still
acknowledges what they swallow. Each process has a network namespace instead, routed through the run's own, where one
nftables rule drops any flow. That also turns TLS on, as on real machines. Dropping packets one way soon stalls TCP both ways,
so there are also cuts that drop only the calls made in one direction. The test box's kernel has no netem, so no delay.

In those runs the disks are tmpfs, so that they can be filled; a sync there costs nothing. Runs without cuts and full disks
use the real disk.

## Wrong guesses

- Random bit flips looked like enough for etcd. Most of its file is old revisions and free pages, and dozens of random flips
  gave no wrong answer. One flip aimed at a digit of a live record did, at the first try.
- The planted "unstable tie" at first swapped only the first pick for its twin, and never found one to swap. The test noticed
  only because it also asserts that the bug struck.
- Faults of up to 12 s never reach the 30 s after which files are deleted, or the 60 s after which a node is given up. Hence
  `--hold`. Likewise the first four collections have no segment large enough for the steward to merge. Hence `--extremes`.
- After the tree was rewritten, the only violations in 86 faults had nothing to do with faults: three valid jobs with a tight
  merge capacity were refused. The workload's requests can be run in process against `check_result`, and that is the place
  to look first: 800 took 15 s on 16 cores, where the campaign took 9 minutes for 1,200.
- A test that is ported to a new plan tends to ask the plan. The port of `test_tree_plan.py` took each merger's load from its
  order, so wrong pulls would have passed. It counts the pulls again.
- The workload's planted collection is small enough for every point to reach a merger, so it says little about promise 5.
  The instances that broke it have over a million rows.
- The fault `late` looked as strong as ever, and was not. A coordinator runs two event loops, and the harness sent every late request
  from the one that had called first. In one log 353 of them had failed inside the harness, and the run passed. Nothing read the
  logs. Now a traceback is a violation, and so is a user's thread that dies.
- The first check of assignments failed on right answers. Two given points may be exact copies, and no document says which of them wins the tie.
- Twins start only among 16 boxes, and the rig has 8, so no fault run had met one. More boxes would not have been enough, since a twin also
  needs a task of half a second. Lowering the thresholds costs nothing.
- `--wide` patches thresholds by name. They were renamed, and every such run died at its start, while `make test` passed. It now applies them too.
- Every check after a restore used a new client. The first that used an old one found that its writes were refused for six minutes.

## Tests that were replaced after 2782ab9

Each was read against the one before by someone who had written neither.

| Test | Verdict |
|---|---|
| Planted families, in four files | Stricter: more than half of each quarter must reach 0.95, which implies the old median |
| `test_ration.py`: room for 15,000 rows became 16,500 | Right: 15,000 is now refused, and 16,000 gives 0.65 or more. The old case is back, as a refusal |
| `test_window.py`: 192 open parts became 245 | Looser. Right for 25 importers (224), since a part now waits unread, which `test_bodies.py` tests. Restored for 5 |
| A slow box is helped one task to each idle box | Right: that is the new rule, and all 8 tasks must still be helped |
| Each task runs once, and the root twice | Right: the twin |
| The refusal for memory; a row of totals; the least gain | Stricter. The refusal while a job runs is still tested |
| Quotas together with a least gain: only the upper bound | Right: a least gain may leave a group short, the replay fixes the count, and other requests keep both bounds |
| Repeated answers are compared within one algorithm version | Right: two versions may differ, and each is replayed by its own release |
| The traps' crowd, and their floor | The same instances, under new parameters |
| Six tests with short lifetimes or a sleep | The same assertions; only the set-up no longer races |

## Tests that were replaced after a847f56

| Test | Verdict |
|---|---|
| `test_ration.py` became `test_sieve.py` | Stricter on small stars: 0.85 and never refused, for 0.55 or a refusal. Its three cases at 0.95 were lost, and are back |
| `test_tree_plan.py`: wide vectors became float16 | Looser, and needless. Float32 is back |
| Helped pulls, paces, and a box's places for tasks | Right: the mechanisms are gone, and the new rules are tested as exactly |
| The largest codes | Right: the encoder now bounds them, and the test takes that bound in every position |
| The tutorial, adopted jobs, the advice on memory, stored purges | Stricter |
| The search closes the gap | It ran at full effort, and at half in 0.2.0. Both run now; the worst gives 0.99 |
| The least gain's root against the plain job | 0.2.0 asked for as much, then 0.995. It is 0.9999, and 0.9995 is asked |
| Lucky balls in even data | Still looser. With every effort cut, as in 0.2.0's test, the search closes 0.51 of the gap, not 0.95. With half of the pairs it closes 0.99, which is now tested |

The last is a real loss. On 60,000 unit normals of 16 numbers, under `coverage` at 0.62 with k = 10, two seeds gain 0.90 and 0.83 of what 0.2.0 gains over
random picks, for an eighth of its CPU time. At 12,000 and 200,000 rows (threshold 0.75 there) they gain 1.00 to 1.08.

## Tests that were replaced after 5127a4d

No test was deleted, and no fault test had its limits, timing, workload or seed changed for the easier.

| Test | Verdict |
|---|---|
| IDs among an array's values: a warning became a refusal | Stricter. The warning is still tested for arrays in Python |
| The least gain, where no task could know the gains | Stricter: the very picks, for a prefix of about the right length |
| The searches' groups became runs | Right: other groups are now refused, and that is tested. The order of visits is no longer sorted away |
| Room in a node's cache; the driver's simulation | The same assertions |
| Lucky balls in even data | Stricter: a sixteenth of the pairs, on three seeds. But the usual effort was no longer run, and is back |
| A least gain in a tree: the count within 7% of greedy's became 12% | Looser. By hash it keeps 156 picks for greedy's 143, at 1.005 of the value. By region 7% is back |
| Groups with a target and little room: 0.97 of the usual job became 0.98 of a job for each group | Looser: it gains 0.957 of the usual job. That is now held to 0.95 as well |

## The campaign on 0.3.0

At b79f2f7, each with `python -m tests.faults.campaign FOLDER --faults 2000` and these options, on 16 cores that also ran the release checks.
*Quick* is `--hold 0.5 --pace 0.1 --scale 0.1`, with every kind but `unseat` and `replace_node`.

| Options | The seed adds | Faults | Operations | Selections | Violations |
|---|---|---|---|---|---|
| `--seeds 13020 --seconds 1050 --hold 1 --pace 0.2` | overlap, restore, shrunk, extremes | 88 | 7,026 | 488 | 0 |
| `--seeds 13035 --seconds 1050 --pace 0.25` | restore, shrunk, extremes | 28 | 8,581 | 518 | 0 |
| `--seeds 13069 --seconds 700 --pace 0.3 --scale 0.25` | wide, extremes | 55 | 9,426 | 917 | 0 |
| `--seeds 13060 --seconds 1050`, quick | overlap, shrunk | 284 | 5,296 | 622 | 0 |
| `--seeds 13072 --seconds 1050`, quick | overlap | 351 | 5,819 | 694 | 0 |
| `--seeds 13108 --seconds 1050`, quick | overlap, wide | 354 | 5,752 | 662 | 0 |
| `--seeds 13100 --seconds 980 --hold 1 --pace 0.1 --scale 0.1`, with cuts, `pause`, `full_disk` and `late` | overlap, shrunk | 459 | 5,529 | 740 | 0 |

- Faults: kill 376, cannot_be_called 131, cut_link 127, full_disk 125, late 121, deaf 120, mute 110, cut 109, pause 107, cannot_call 98, restart 86,
  flip 27, old_disk 25, flip_offline 23, wipe 22, replace_node 7, unseat 5.
- Routes: all rows 1,227, groups 865, a target at once 596, by region 572, by hash 513, a target at the leaves 326, core-sets 214, little demand 45.
  Of these, 145 sent core-sets of groups, 100 had the root run their mergers and 3 ran their leaves again. 787 retried a task.
- Also 721 scores, 107 refusals that were due, 596 requests with a least gain, 133 splits, 97 backups, 13 changes of etcd's seats and 657 late requests of users.

Only 13035 and 13069 held their faults for up to 12 s, and required that no patient user is refused. Both restores lacked a machine's nodes.

A wrong guess: that six runs at full size would fit on ten cores. Each step waits for a job to reach a stage, the users' jobs queued before it, and all six together struck 0.3 faults
a second. A snapshot waited 97 s. Four were stopped after nine minutes and 129 faults, and are not counted; the checker's only complaints about their histories are of the kind `history`, as they are unfinished.
A quick run strikes as many faults on two or three cores.

At aac1081, four runs at full size met 1,204 faults with no violation. Seven short runs before that met 186, and found the one bug of the client after a restore.
Release 0.2.0's campaigns (f321d83, 23e78b4) met 1,855 faults. Their four violations were [one bug](faults-found.md#files-written-during-a-restore-belonged-to-no-catalog).

## What 0.5.0 promises anew

Read from the documents against those of 39f6e63. The five promises of the brief, and the rows of the first table, stand as they were.

| Promise | Change | Under faults and load |
|---|---|---|
| The disks of two machines may be lost together, and acknowledged writes are kept | Stronger: they might be lost. A write now waits for its third copy, unless no third machine can take it | Only the second checker, below. `tests/faults` harms one disk at a time |
| With three lost, `status` names the rows, writes that could never be sealed are refused, and `accept-loss` serves no outdated row | New | `test_loss_under_load.py` |
| Layouts and manifests have five copies, and a lost manifest or frame is made again | New | No |
| The catalog is backed up hourly to the recovery location, and `restore --latest` takes that | New | No: the runs restore their own backups |
| A purge is acknowledged once it is in the location, and a restore with any number of machines away brings no purged row back | Stronger: one machine | With one machine away. The location itself meets no fault |
| With no location, a purge is refused while backups are kept | Narrower | No: the rig now always has a location |
| A purge beside an import does not fail | Stronger | No |
| Only the latest generation of a catalog is served. A coordinator that cannot tell takes no change | New, and a new cause of 503 | Only that none refuses wrongly |
| For a window after a restore, a plain request that may be from before it gets 412 | New | No |
| Upgrades roll from 0.4.0 only. Format 5 is written only once all run 0.5.0 | Narrower: they rolled from 0.2.0 | `tests/release` |
| A file that would lose a quarter of its rows to repeated IDs is refused without `--as-given` | Narrower: the later row won | The second checker met it |
| `cut_short` tells a list that k ended | New | It must equal the replay's. When it is due rests on `tests/client/test_cut_short.py` |
| `auto` gives a group its own number, and the recorded numbers repeat the job | New | Recomputed, but rarely reached: 2 of 783 requests. `test_checker.py` now holds that branch to planted errors |

## Tests that were changed after 39f6e63

No fault run had its limits, workload or seed changed.

| Test | Verdict |
|---|---|
| `check_results.py` scores a point by its group's number | As strict. The numbers are the result's own, as `auto`'s always were, and the replay pins them |
| The rig's coordinators have a recovery location | Right, as that is the default. But no random run now restores by the roll on the nodes |
| The rig's servers each have a session; its commands start a fresh Python | The same assertions and limits. Servers get more of a crowded box |
| `shrunk.py` finds the rows to avoid by name; helpers moved out of `test_catalog_damage.py` and `test_restores.py` | The same |
| Tests of expiry, garbage and merges step the steward | The same assertions, and the same limits in the steward's seconds. A duty that is slow no longer fails them, and one of a minute runs every 3 s |
| `test_rebalancing.py` stepped it too | Looser: no write met a move in flight, and no test had a live steward give up a node. Put back |
| A test's own sealer has its lease revoked, where it ran out | As strict for the sealer that wakes |
| Two tests ask for `status` again while a part of it could not be read | Slightly looser: a first, partial answer no longer fails them. The whole one is judged as before |
| The HTTP fuzzer lets a download break off | Right, and as strict otherwise: each break needs a log line of its own that names a purge |
| A coordinator beside 0.3.0: the test's nodes no longer tell their release; a repeated purge | The same assertions. The first purge of a list that names no row is now refused, which is tested |
| The count of copies in `test_growth.py` | Right: layouts and manifests have more |

`test_cuts.py`, `test_long_cut.py` and `test_long_faults.py` are skipped on a machine without `nft`, and were in no whole run during these changes. CI now installs it.

## The runs on 0.5.0

All ran on three cores of a box whose load was 150 to 500. The *second checker* shares no code with `tests/faults`. It ran with its lighter workload, and no cuts. Its runs end with a machine that stays dead, a second loss, and a restore during which a machine is killed.

| Commit | Run | Faults | Calls | Violations |
|---|---|---|---|---|
| e882933 | second checker, seed 501, 240 s | 38 | 2,881 acknowledged writes, 205 jobs | 43, see below |
| cb7a6f8 | the same, importing with `--as-given` | 36 | 4,768 writes, 319 jobs, 512 readings | 0, and all 25 planted errors were found |
| 44c7d06 | `campaign --seeds 15060 --seconds 330 --hold 0.5 --pace 0.3 --scale 0.1`, with three sources made narrow and more requests with groups and `auto` | 24 | 2,079 operations; 13 results had groups' own numbers | 0 |
| 81ab957 | `test_cuts.py` and `test_long_faults.py` | 11 | 6,017 operations | 0 |
| d7f1f96 | second checker, seed 502, 220 s, with four wipes of two machines' nodes at once | 21 | 4,288 writes, 255 jobs, 435 readings | 1, see below |
| 780846b | `campaign --seeds 15084 --seconds 300 --hold 0.5 --pace 0.1 --scale 0.1` | 48 | 750 writes, 213 jobs, 188 exports | 0 |

The 43 had one cause. The checker imports files in which later rows are meant to win, which now takes `--as-given`. Ten imports were refused, and the run broke off for want of their collection.
Three purges were then in flight, and so not on record: 31 complaints were of the rows, snapshots and results that they had rightly taken. One snapshot was taken too late to be read.

The 1 is a right answer that took 26.1 s while a machine was killed, where that checker allows 25 s. Its driver was killed, and another had the job within a second. Its root then shared one node with two other jobs' roots, and it
ended 14 s after that began, while jobs on other nodes ended. Three clusters had the three cores then, and a like request took 4.2 s once they were free. So the cause is most likely a lack of CPU.
That is not proved, and the run was not repeated.

A purge took up to 247 s while faults came back to back, since old files go only once one steward has lasted 30 s.

## After tablets, triples, group commit and the grid

The brief's five promises, its two or three rounds, and the first table of [promises.md](../docs/promises.md) are unchanged since 0e38478. These are new.

| Promise | Under faults and load |
|---|---|
| After a power cut that one machine does not survive, service resumes by itself if etcd has a spare | `power_cut`. It kills processes, so no unsynced write is lost |
| A slow etcd leader slows service for about 15 s | `slow_disk` checks answers and writes. It lasts 12 s at most, so the 15 s are not checked |
| The excess of requests waits or gets 429, team by team | `overload` checks grouped writes, and that no patient user is refused. Fairness is not checked, and the logs of seed 17123 show no 429 |
| A rack may fail as one machine may | `--racks` |
| Machines may die for good, each once `status` is safe again | Two die at the start of `--racks`. No run loses a third, or goes down to three machines |
| A lossy or slow node is avoided after a few seconds | `lossy` and `slow_disk` check the answers, not the avoiding |
| Three lost disks lose nothing if `status` was *safe* between them, where it had to be healthy | `--racks` wipes as soon as it is safe |
| Bundles, sums by machine, hops and the tail change no result | Yes, in `--wide` and `--shrunk` runs, none of which is in CI |
| Imports by the nodes, annotations, `dedup` and `match` keep the promises | No: the workload has none of them. `test_verdicts.py` strikes the last three with three chosen faults |

| Changed test | Verdict |
|---|---|
| The new kinds, and `--racks` | They run only if named. Every earlier seed has the same schedule, workload and limits |
| `--racks` waits for `safe`, not `healthy`, and never restores | Right, as two machines stay dead. Other runs still wait for `healthy` |
| `wide.py` lowers four more thresholds | Stricter |
| `test_loss_under_load.py` takes the holders of a tablet | The same assertions |
| The catalog that runs through its restore, in `test_generations.py`, first makes its folder and confirms itself | As strict: without the check that follows a request, all six cases fail. A catalog that has never reached its location makes a new folder, and is not tested |
| `test_rounds.py` counts a bundle's partitions; the mocks of standstills and defragmenting; `status` has a seventh line | As strict |
| `ask_for_backup` asks one coordinator | The same assertions. It no longer meets a copy of a slow request, which can leave one more unsaved backup. Only saved ones count toward `--keep` |
| `power_cut` waits until a coordinator listens | See below |

Seed 17123 broke off at its second power cut. The fault asked for service at once, and a new client gives up after 2 s where no port is open, as it has since 0.1.0. So the test
measured how fast Python starts. It also counted such a refusal as one under a single fault, though every process was down. Now it waits for a port, and the cluster must serve within 60 s of
the restart. Only "no coordinator answered", while none listened, is excused. A second reader found that as strict.

Each run was `python -m tests.faults.campaign FOLDER`, on five cores of a box whose load was 70 to 660. All but the first had `--faults 200`.

| Commit | Options | Faults | Acknowledged writes | Results; with a hop after leaves or mergers | Violations |
|---|---|---|---|---|---|
| 617528b | `--seeds 1 --seconds 420`, which is shrunk | 18 | 5,979 | 441; 117 | 0 |
| 617528b | `--seeds 17123 --kinds overload,slow_disk,power_cut --seconds 400 --scale 0.1 --pace 0.3` | 4 | 903 | 45 | 13, all from the wrong test above |
| f518ba6, c14cabe | the same, with the test replaced | 13 | 3,889 | 241; 0 | 0 |
| c14cabe | `--seeds 17137 --racks --kinds kill,pause,wipe,cut,restart --seconds 300 --scale 0.1 --pace 0.1`, on 52 machines | 9 | 715 | 195; 35 | 0 |
| bb312f5, after the last fixes | `--seeds 17141 --kinds kill,pause,wipe,old_disk,cut,late,full_disk,overload,slow_disk,power_cut --seconds 220 --scale 0.25 --pace 0.3`, shrunk | 11 | 1,967 | 240; 73 | 0 |

For the 52 machines a copy of `rig.py` had `IN_A_RACK = 13` and one node on each. No threshold was lowered, so the grid was the one that users get. One fault restarted a rack during `leaf.1`.
The longest insert waits were 3.7 s in the first run, 6.2 s on 52 machines, 30 s in a power cut and 36 s under overload.

Two runs were stopped to free the box, and are not counted. One was the first try of 17123 after the change, at its first fault. The other was `--seeds 17126 --racks`, shrunk, after 6 faults: its only complaints are that it is unfinished.
No finished run had overlapping faults, a restore or `lossy`.

A wrong guess: that a copy of `src` on `PYTHONPATH` would shield a run from a rebase. The editable install comes first, as a planted bug showed by failing no test.
So the third run restarted its later processes on a later commit, and the first was replayed on one.

## Annotations, verdicts and transfers

These promises were listed from the manual, by somebody who wrote none of that code. `--corpus` adds users for them, and leaves every earlier seed as it was.
`test_check_corpus.py` spoils a right history in 34 ways, and each must be caught by name. The rows marked * go through the checker's one general test of an expectation.

| Page | Promise | Check |
|---|---|---|
| transfers | The nodes' import gives the files' rows, and a later file wins | Each file is a write in the history. Of the IDs that files share, only the last is on record |
| | It goes on without its client, or any one machine | Detached imports are found again by another client. A refusal under a single fault is a violation |
| | A stopped import resumes, and writes no row twice | It is cancelled, a partial snapshot shows what arrived, 20 of those rows are replaced, and it is run again |
| | It holds snapshots off meanwhile | * |
| | `--skip-known` reads just the new and changed files. Rows that were changed since stay so | The counts, and the writes between imports |
| export | The nodes' files have the snapshot's rows and digest, also if detached or resumed | As for a client's export |
| | `--where`, `--columns` and `--with` choose just those | IDs and versions against the snapshots' |
| | A folder never looks whole before it is | It is listed about once a second, and after a cancel |
| annotations | Entries are durable, replaced whole and deleted, and their snapshots never change | The check of rows, on four annotations. One parent splits |
| | A job joins the snapshot in `reads`. A fresh one has every acknowledged entry. A row with no entry has nulls | The checker joins, recomputes and replays. The reading counts as a snapshot taken during the job |
| | `--given-where` gives those rows | The same bits as with the list |
| | `--save-as` stores the job's verdicts, and has no snapshot until it is done | Entries against the answer. Snapshots are asked for meanwhile |
| | The name must be free *, and a failed job's name is | Jobs are cancelled at random, and the next takes the name |
| | A purge takes the entries that name its rows, as ID, `representative` or `nearest`, and no others. Backups too | Three annotations of another team, before, after, and after a restore |
| | It retires their snapshots and erases a match against them | * |
| dedup | Each row has a kept representative within the threshold, with its exact cosine, and `--prefer` holds | float64 |
| | `match` is exact under `--above`, `--below` and `--top`, against files or a collection | All pairs in float64 |
| downsample | It keeps exactly its share, and `assigned_value` is exact | float64 |
| all three | The same verdicts in process, with any partitions | Replayed with three. `--shrunk` makes regions of 128 rows |

Not checked under faults: revoked locations, URLs and buckets, files of several parts, quotas, an export that a purge stops, a purge of a dropped collection, and the estimates in a job's figures.

`flood` is an overload that sheds. One more team's callers double from 1,000 until they get 429, or the run fails. No insert that got 429 may be in a snapshot, and no other team may be refused.
The first try had them among the workload's threads. They sent 18 requests a second, nothing was shed, and seed 18002 broke off. They now have a process of their own.

Each run was `python -m tests.faults.campaign FOLDER --corpus`, on four cores that another cluster shared.

| Code | Options | Faults | Verdict jobs | Violations |
|---|---|---|---|---|
| before exports by the nodes | `--seeds 18006 --faults 200 --seconds 200 --scale 0.1 --pace 0.5 --kinds kill,restart,pause,wipe,old_disk,cut,late,replace_node,unseat`: shrunk, extremes, restore | 7 | 26 | 0 |
| with them | `--seeds 18036 --faults 200 --seconds 240 --hold 2 --scale 0.05 --pace 0.3 --kinds kill,restart,pause,wipe,old_disk,cut,lossy,late,full_disk`: overlapping, shrunk, restore | 27 | 36 | 0 |
| fdf820e4 | `--seeds 18002 --faults 6 --scale 0.05 --pace 0.3 --quick --kinds flood,slow_disk,power_cut`. It shed 5,236 inserts | 6 | 29 | 2, from [one bug](bugs/cancelled-job-keeps-name.md) |
| fdf820e4 | `--seeds 18017 --racks --in-a-rack 13 --dead 5 --faults 200 --seconds 330 --hold 3 --scale 0.05 --pace 0.1 --quick --kinds kill,pause,wipe,cut,restart,lossy` | 3, and 5 deaths | 56 | 2, from the same bug |
| after its fix | seed 18002 as above | 6 | 34 | 0 |
| the same | `--seeds 18019`, as 18017 but with `--dead 2 --faults 9` and no `--seconds` | 9, and 2 deaths | 43 | 0 |

That is few faults. During a flood the other teams' longest insert took 2 to 7 s on those cores, so they were served, but not quickly.

### The upgrade checks

`test_after_a_kill_with_writes_unsealed[0.4.0]` had failed once before its upgrade, at a load of 200, and its logs were not kept. Only 0.4.0's servers run at that point. It did not recur in three runs.
Two of those failed in the checker, and the test was wrong both times: a client of 0.4.0 has no field for `cut_short` or `group_parameters`. They are now read from the stored result, and checked as for any other.
That case then passed, and so did those of the three earlier releases and `test_a_machine_at_a_time[whole_machines]`. The case `roles_apart` has not been run.

In `check_going_back.py`, a wait for a coordinator's first answer passed at once, since `status --json` prints even when nobody answers. It now waits for the list of processes.

## What reading found

- Centred vectors were refused as transposed, and an outlier dimension that had been bfloat16 as a column of IDs. Both are [mended](reading-files.md).
- Not mended, and not reproduced: a node that joins through a coordinator of 0.2.0, as half do in a rolling upgrade, has no disk ID on record until it next starts.
  Until then a restore takes its empty disk for the old one. It matters only if the catalog and two machines' disks are lost together.

## Real machines

The run at b79f2f7 had etcd on four machines, coordinators on three, and two nodes on each of eight. Each start drew 1 to 4 cores, and AVX2 or VNNI. Faults were drawn
about 3 s apart. Only one machine's disk was ever wiped, since writes may be lost with two. No job there read a sample in pieces or ran its leaves again, which takes `--shrunk`.
An earlier try of the one-box campaign on 8-core machines had no cuts: its private network carried no connection there, and we did not find out why.

The CI run of racks and verdicts had its seed changed from 120 to 241, and its dead machines taken out, with no reason written down for the seed. Its first form was therefore run once on c50df50e, and passed.
Seed 18017, on 52 machines, was also run again there after its bug was fixed: 11 faults, and no violation.

## Purges that wait, the write leader's lease, repair and saved verdicts in 0.7.0

A tester (a model) who wrote none of these listed what the manual promises of them, and tried each promise. Every run was made once.

| Promise | How it was tried | Outcome |
|---|---|---|
| No earlier work writes a purge's IDs | 9 simulated runs with another team's imports in Parquet and CSV, four `--save-as` jobs, at most one fault, and in most a restore. The disks were searched | One run met [the CSV case](bugs/import-links-nearest-too-late.md), which is open. Reading found [two](bugs/restored-import-writes-purged-ids.md) [more](bugs/annotation-import-holds-purge.md) bugs |
| Only a receipt tells a copy | Six copies of one purge to three coordinators, one of them paused; then the same ID for other writes, after a restore, and after the window | It held |
| Writes are ordered, and go on, whatever befalls the write leader | Five writers, two of which give up early, through 11 kinds of cut, pause and kill of 40 s, with two and with three coordinators | No write was lost or undone. [One cut stopped all writes](bugs/unreachable-leader-keeps-its-term.md). Otherwise the longest wait was 10.4 s, with the leader cut from etcd |
| Repair keeps every row while machines come and go | 4 simulated runs in which five machines died or were drained beside eight collections, backups, purges and open imports, and then a restore | It held. `status --safe` passed within 4 s of a removal, and within 63 s of a death |
| No saved verdict is read for a row that was not judged | 249 jobs in 6 random histories of writes, imports, splits, purges and restores, against a model | Reading had found [three ways](bugs/unjudged-rows-slip-through.md). After their fix every count was exact |

The first scripts for repair failed by their own fault. One left over a quarter of the machines dead, which needs a person. One searched the disks while a second purge of the same ID still had its list there.

Four campaigns on real processes had 45 faults and no violation. All had `--scale 0.1 --pace 0.5` and four cores. The last two came after the fixes.

| Seed | Workload | Faults | Inserts | Purges | Longest insert wait |
|---|---|---|---|---|---|
| 922 | `--governed` | 16 pauses, cuts in one or both directions, and late requests | 760 | 6 | 4.0 s |
| 963 | `--corpus`, and a restore | 7 kills, pauses, wipes, and replaced nodes and machines | 1,214 | 3 | 4.8 s |
| 942 | `--governed`, and a restore | 11 of both sorts | 936 | 7 | 2.7 s |
| 1004 | `--corpus` | 11, overlapping | 293 | 2 | 15.8 s, with all machines killed |

Not tried: the lease beside coordinators of 0.6.0, repair with more than a few dozen collections, and `collection copy` beside a purge.

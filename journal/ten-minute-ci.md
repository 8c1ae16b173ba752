# CI in ten minutes

`.ci/run` took 26 minutes on 32 cores, with 8 workers that were dealt whole files, and two tests had failed it by chance.
The aim is 10 minutes with no assertion, limit or workload weakened.

**The changes below brought it to 11.0 minutes** (it has since grown, as the last sections say) from a fresh clone on a quiet 32-core Xeon, with 24 workers (2e892b8: 5,198 passed). Set-up is half a minute of that, and the cores are 88 to 100% busy
for the rest. So more workers cannot gain the last minute, and only less work can. Beside about 9 busy cores it took 12.4 minutes.

Every other figure here is from a machine that other work kept between a third and two thirds busy, so the CPU seconds are upper bounds.

## Where the time goes

With 16 workers and whole files, 4,587 tests took 11,211 s in all, and the run 13.7 minutes. One file, `test_restore_doubts.py`, took 805 s of that.
The longest single tests are the fault runs (130 to 260 s) and the planted families (170 to 260 s). They are the floor.
Three more fault runs, which cut the network, were skipped in all of these runs for want of `nft`. `.ci/run` now installs it. By themselves they pass in 204 to 241 s.

CPU was counted for each test with its servers, by making each worker the reaper of its orphans. Two runs gave 16,300 and 15,500 CPU s:

| tests | CPU s, second run |
|---|---|
| faults | 4,560 |
| data | 3,160 |
| operations | 2,430 |
| client (390 of it compiles the wheel twice) | 1,760 |
| tree | 1,270 |
| cluster | 1,050 |

We guessed that starting Python was the cost, since 77% of a cluster test's time is inside `medoid` commands. That was mostly wrong: the commands wait.
**An idle cluster of four nodes takes 0.55 to 0.65 of a core**, two thirds of it in etcd, and writes 1.6 MB a second. Its processes make about 85 reads a second, from some
forty loops, and each goes through the Raft log and is confirmed by a second member. So a test's CPU follows its wall time. That has two consequences. Waiting is not free,
and too many workers feed on themselves: each test is slower, so its cluster idles longer, so there is less CPU left.

## What each change gained

| change | by itself |
|---|---|
| Compile `src` first, since `PYTHONDONTWRITEBYTECODE` was set | `collection list` 0.78 to 0.45 CPU s; `select --help` 0.58 to 0.44; `status` about the same |
| Fork commands from a warm parent (`tests/support/forked.py`) | after that, `collection list` 0.48 to 0.11 s; `status` 0.37 to 0.24; an `up` with nothing to start 0.36 to 0.29 |
| Deal tests, not files (`dealing.py`) | the longest piece of work falls from 805 s to the longest test, 260 s |
| A session for each worker and server | all 7 fault runs failed by starving before it, and none after it; but see below, since the workers also fell from 32 to 20 |
| Step the steward (`stepping.py`) | a dead node's copies 65 to 30 s; stored rows outlast retention 38 to 25 s; a kept job 53 to 40 s; the growth test 62 to 59 s |
| Lint and the oldest etcd beside the tests | neither adds to the run any more; the oldest etcd takes 30 s |

## Dealing

Tests that share a fixture of their file stay together and in order, in hands of at most a minute. Every other test is a hand by itself. Recorded times give the order,
and a test with none is judged by its fixtures, so nobody keeps a list.

xdist's own `loadgroup` does the rest, but it gives a worker its next hand while two tests are left, since a worker must know the next test before it runs one.
With the longest first, each worker would begin with two or three of the longest. A scheduler of our own would have the same trouble, so each hand ends with two quick tests.

## The first run starved its own fault tests

With 32 workers, all seven fault runs broke off with etcd timing out, and a planted test got 0.28 of a core, while tests with `medoid up` ran at nearly full speed.
Linux shares the cores equally between *sessions* (`sched_autogroup_enabled`). Each `up` starts three. All workers and all the fault runs' 105 servers were one.
Now each worker and each foreground server has its own. For the same reason `nice` does not make a run yield to other work.

| run | workers | cores that it got | result |
|---|---|---|---|
| dealt, one session | 32 | about 18 | 16 minutes; 13 failed, 7 of them fault runs |
| with sessions | 20 | about 13 | 20 minutes; every fault run passed. 16 tests failed from changes that had just landed, 2 from a clash of names, and 2 on ports that another run had probably taken |
| the same | 32 | about 18 | stopped after 9 minutes, at 2%: up to 270 threads waited for the disk, and ten tests had failed (below) |

So there are three workers for every four cores, not four.

## Stepping

`Stepper.run_until` does every duty of a real `Steward`, round after round. Each round moves the cluster's clock, and `time.monotonic` in the steward's modules, by 3 s.
The graces are the real ones, and the limit is in those seconds, so a busy machine neither passes it nor helps to meet it. The converted tests passed ten times each on two cores.

A round still costs about 0.15 s, and taking over restarts the coordinators, so it gains less time than we hoped. It also takes away the overlap of writes with the steward's work.
That is what `test_rebalancing.py` is for, so a review sent it back to the live steward. Tests that wait for a node, a lease or etcd cannot be stepped, and still poll.

## Tests that failed by chance

- **The memory of a box.** The system's fault: [bugs/unasked-memory.md](bugs/unasked-memory.md).
- **The order in which `nodes remove` names what it removed** depended on how far a first try had come. The command now sorts it.
- **A test's own coordinator lost its two-second lease** when the test stalled. It now holds a long one, which the test ends (`leases.py`).
- **Four tests read `status` once**, and a part of it had timed out. They now take the first whole one. Other tests still read it once.
- **Six tests of restores asked a coordinator that was still starting**, for which the client waits two seconds. They now ask until their limit.
- **The fuzzer's own purge stopped its download,** as the manual says that it does. New routes had changed the order of its requests. It now accepts a broken reply only with that cause in the log.
- **Two files registered different filesystems as `bucket://`.** Each passed alone.

## Tried, and no use

- **Clusters on tmpfs.** One idle cluster took 5.7 CPU s in 8 s, against 5.4 on disk. It was not tried with many, where the disk may be the limit.
- **`GOGC=800` for etcd.** An idle cluster's members took 0.33 of a core against 0.34, with three times the memory. The cost is in each request, about 4 ms, and not in the collector.
- **`GOMAXPROCS` for etcd.** 1 saved 18% of etcd's idle CPU and 2 saved nothing. One thread would change what the fault tests try.

## At the release: 14.5 minutes

With 5,789 tests the run took 14.5 minutes, or about 450 core-minutes. Ten would take nearly a third less work, and we found no safe way to that. These shares are estimates, from one run's logs and from profiles on shared cores.

| Work | Core-minutes | What we found |
|---|---|---|
| Idle clusters | 130 or more | Still 0.55 to 0.7 of a core each. etcd has 0.35, the steward's coordinator 0.07 to 0.09, and each other one 0.03 |
| Eleven fault runs | 60 to 110 | Their users take what CPU they get. Their checkers are only 5 of it |
| Starting clusters: 400, and nearly 200 more foundings | 50 to 60 | 6.5 CPU s each, of which 3 are the imports of three parents |
| The planted families | 15 to 20 | 30 to 110 CPU s each, over half of the dearest in small steps for each pair of a leaf and a merger. One thread in place of two saves 7% |
| The checker's own tests | under 9 | Three quarters is jobs in process. A cache of replays could save about 3 |

etcd's own profile is flat: a fifth is its gateway's JSON, a tenth system calls, a tenth Go's scheduler and a twentieth its collector. So only fewer calls help. An idle cluster made 130 a second:
about 45 for the steward's chains of reads, 27 for the keepers, 11 for the look for transfers, and 8 for leases.

| Option | Verdict |
|---|---|
| Look for transfers on the common beat, and read the ledger's small tables together | Done. Transactions a second fell from 123, 119 and 122 to 108, 104 and 103. By the trace, about 11 of that is the first. The cluster's cores went from 0.67, 0.72 and 0.63 to 0.70, 0.55 and 0.56 |
| One trip for each of the steward's chains | Their order is what makes it safe to delete a file, and a large table takes several pages |
| No second member for a read that repeats its last answer | A damaged member that lacks a write repeats its answer too |
| Fork the three parents from one that the tests keep warm | Restarted processes would share a seed for `hash`, so the tests of one subset across restarts would try less |

## After the simulator

By release 0.6.0 the run took 28 minutes. [The simulator](simulated-cluster.md) took over `tests/data` and much of `tests/operations` first, and then these. The times are sums over the tests, on four cores of a busy machine.

| Tests | Real | Simulated |
|---|---|---|
| 70 cluster tests of jobs, verdicts, options and readers | 774 s, in 243 s of wall time | 225 s, in 70 s |
| 15 files of imports, exports and lists of IDs | 1,226 s as last recorded, which leaves out tests under 2 s | 420 s |
| 9 newer files of the same, with 193 tests | stopped after 207 s of wall time and 38 tests | 280 to 400 s |

In a file that mostly computes in process, only the tests with a cluster are marked, so the others keep their real threads. `test_paths_agree.py` gained least, 52 s against 79, since it computes.

These stay real, so each interface still runs on real processes: `test_on_cluster.py`, `test_awkward_inputs.py`, the tutorial and the installs in `tests/client`; failures, S3 and the reading process in `tests/transfers`;
and the promises, memory, rounds, pieces and sites in `tests/cluster`. So do ten tests of the moved files, which start a program, share a box's cores, fill a socket, search real logs, restart etcd or strike in the middle of work.

The second seed found [a bug](bugs/purge-erased-why-an-export-ended.md). The test of declared tables turned out to pass only beside tests that import the other tables' modules, and now imports them itself.

The recorded times now add up to 15,500 s, against 23,400. On 24 workers that is 11 minutes, but it is an estimate: it leaves out quick tests and those that have no record yet.

| What is left | Seconds | Verdict |
|---|---|---|
| `tests/faults` | 4,900 | They stay real and unchanged. Twelve runs take 240 to 410 s each |
| `tests/tree` | 2,700 | It computes. The four planted quarters take 330 to 425 s each, and with the fault runs are the floor of 7 minutes. Each asserts a median over its quarter, so cutting them up would change the test |
| The promises with NumPy's kernel, and the HTTP fuzzer | 263 and 209 | Both compute, and are under the floor |
| The wheel, compiled twice | 266 | Left. One build shows that the sdist has every file, and the other that the repository has. Sharing one would save about 6 s of the run, by the 390 CPU s above |

## Next

- The idle loops. No one of them makes more than an eighth of the reads, so it takes a design: a watch, or one read for all.
- A fresh `medoid up` takes 3.7 CPU s, of which 1.4 are the imports of its three parents. Those could be forked too, but a parent is known by its command line.


## What stands between 0.7.0 and 12 minutes

The first full run with the simulator reached its last tests after 20 minutes, on 32 cores with a little other work beside it. The estimate had been 11. It had left out the tests with no recorded time, and those were also dealt last.
One hung test accounts for 900 s of the fault tests' figure.

| Tests | Seconds of a worker |
|---|---|
| faults | 8,400 |
| tree | 3,500 |
| operations, client and cluster that are still real | 6,000 |
| data, which took 5,900 before the simulator | 1,900 |
| all others | 2,700 |

Twelve minutes on 24 workers are 17,000 s, and these add up to 22,500. The cores were 96% busy, so more workers will not help. The fault tests must stay real and unchanged, and they and the tree's tests compute rather than wait.
What is left to try is cheaper small jobs, which both would gain from, a cheaper idle cluster, and running the two builds of `test_install.py` (350 s each under load) after the fault tests.

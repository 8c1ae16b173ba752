# A simulated cluster

CI took 28 minutes on 32 cores, and tests had failed it by chance. About half of the recorded test time went to real clusters that
waited for a lease, a grace or a steward's round. [An idle cluster takes more than half a core](ten-minute-ci.md), so that waiting was also most of their CPU.
[docs/testing.md](../docs/testing.md) says how to use what we built. This page says why it is built so.

## What it had to do

The tests were to move with their bodies unchanged, both so that none was loosened and because they were being edited for other reasons. Those bodies
use the blocking Python client, which starts a thread for each request. They run `medoid` commands, call `asyncio.run` with a coordinator of their own,
poll with `time.sleep`, patch the product's constants, and search the processes' folders for bytes.

## Options

| Option | Verdict |
|---|---|
| One event loop whose clock skips when no socket is ready and no thread works | A prototype did this, and ran one scene in 9 s against 136 s. But a blocking client has no place in it, killing by `cancel` runs every `finally`, and real sockets and threads give another order each time. |
| That loop in a thread, beside an ordinary test | Not built. The clock cannot know whether the test's threads are waiting or only slow, so a busy machine would still change the outcome. |
| A clock and a transport as seams in the source | Not built. There are over a hundred reads of the clock, and aiohttp, urllib3, `queue` and `threading` read it too. The tests' own sleeps and threads would still be real. |
| Real threads that pass a baton | Not built. Each message would cost a switch in the kernel, on a machine whose cores are all busy. |
| **Every thread is a greenlet, and Python's clocks, locks, sockets and event loops are replaced** | Chosen. One thread runs at a time, so the simulator always knows that all are waiting. |

So the stand-ins lie below the product and its libraries. aiohttp, urllib3, the launcher, the commands and `Cluster` itself run unchanged, and a simulated
`kill` is the same `os.kill`. The source needed one seam: a dataclass had bound `time.monotonic` when it was defined. The price is that the simulator knows
some private names of Python, pytest and aiohttp.

Three choices follow from that:

- **A killed process is never given another turn.** No `finally` runs. Its greenlets are unwound only when the test is over.
- **Each test has a cluster of its own.** That costs a fraction of a second, and in return a test replays alone just as it ran among the others.
- **The catalog's client is the real one, with its second witness.** Only HTTP is left out between it and the members. The members share one store.

## Time and CPU

The same tests, one after the other, with the CPU of all their servers. The machine was busy with other work throughout.

| Tests | Real: wall, CPU | Simulated: wall, CPU |
|---|---|---|
| `data/test_restore_guards.py` and `test_purge_lost_files.py` (15) | 290 s, 246 s | 30 s, 28 s |
| `operations/test_automatic_backups.py` (8) | 265 s, 185 s | 46 s, 21 s |

Whole folders were not run on real processes again, as that takes hours of CPU. So "before" is the last record of durations, which knows only the older tests.
"After" is from one run with five workers, each of which got about 0.7 of a core. The CPU is estimated: 0.8 of a real test's time, as in the table above, and 0.7 of a simulated one's.

| Folder | Tests moved | Their time now | Of those, with a record | Before: time, CPU | After: time, CPU |
|---|---|---|---|---|---|
| `data` | 736 | 1,975 s | 280 | 5,535 s, 4,400 s | 888 s, 620 s |
| `operations` | 72 | 323 s | 51 | 2,271 s, 1,800 s | 279 s, 200 s |
| `golden` | 33 | 114 s | 18 | 465 s, 370 s | 60 s, 40 s |
| `cluster` | 69 | 108 s | 41 | 308 s, 250 s | 62 s, 40 s |

The simulator's own profile is flat. The scheduler, the patches, the store and the swapping of each process's globals together take about a quarter.
The rest is the product's Python, much of it idle loops: a simulated second of four nodes is not free either.

## How we know that it can be trusted

- **The store.** 3,000 random requests, with nested transactions, leases, compactions and watches, get the same replies from it and from a real etcd.
  The tests of the catalog's client run against both.
- **Replay.** One scene with every kind of fault gives the same digest of all packets and catalog writes in one process and in another.
  Thirty data tests ended at the same simulated instant, to the last digit, when run in the opposite order and in other folders.
- **Known bugs still show.** The data tests that are marked as strictly expected to fail do fail in the simulator.
- **Seeds.** Every moved file ran at least three times, with at least two seeds and on several commits. Once the faults below were mended, no test failed with one seed and passed with another.
  Three tests failed just after a change to imports. Two of them were then run on real processes, and failed in the same way.

## What went wrong

- **A search of etcd's disk passed because there was no disk.** Several purge tests require that no byte of a row is in etcd's files. One test that is expected
  to fail passed, and gave that away. Each member now appends every write to a file that is never cut short, which is stricter than etcd.
  The lesson is general: a test that asserts an absence can pass for the wrong reason here. So we read the moved tests that use threads, sleeps, downloads
  or the environment, and left real those that need what is not simulated. `test_promises.py` would have passed with `MEDOID_KERNEL` ignored.
- **A test's patches reached the servers.** We saw this coming for modules and classes: the stepped steward stops `time` in every module of the coordinator.
  So patches are taken out whenever another process has its turn. We missed shared objects such as a catalog's table, until one test hung its own coordinators.
- **`up` returned before a steward was elected.** Real processes take seconds to start, and one test relied on that. Simulated ones now take as long.
- **A worker had 6,000 descriptors and 2 GB after 250 tests.** Nodes leave descriptors to the operating system, aiohttp caches every application, a node's cache is held by
  its own finalizers, and we froze each world for the garbage collector before it could be freed. Now a worker stays at about 40 descriptors and 400 MB, and a test checks it.
- **A test that opens a named pipe stopped the whole simulation,** and a thread pool swallowed pytest's time-out. The time-out now goes straight to the test, which stays real.
- **Load gains nothing.** `test_membership.py` took 88 s against 115 s, since its writers use whatever time there is. It stays real.

## What stays real, and what is left

The fault tests and etcd's tests stay real by design. So do the tests of memory, TLS, the launcher, nodes' names, the HTTP fuzzer and metrics, and those that
strike in the middle of a job: computing takes no simulated time, so they would strike after its end. Charging each task its estimated seconds would let those move too.

The simulator alone does not bring CI to 12 minutes. Of the 23,400 s in the last record of durations, the moved tests had 8,600. The fault tests have 4,900 and the
tree's tests 2,700, and those compute. `tests/client` (2,100) and `tests/transfers` (600) were not part of this move.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Simulated clusters

A test that needs a cluster should use a simulated one, unless it is about real processes. The simulator, in `tests/simulator`, runs the
real coordinators, nodes, client and commands in the test's own process. The network and the catalog are in memory, and the nodes' files are on disk.
One thread runs at a time. When all threads wait, the clock jumps to whatever is due next. So waiting is cheap, and a busy machine changes nothing.

To simulate a file's tests, add one line to it:

```python
pytestmark = pytest.mark.simulated
```

The tests themselves stay as they are. `Cluster`, the fixtures `cluster`, `start_cluster`, `client` and `steward`, `asyncio.run`, threads and `time.sleep`
all work as before. Mark a test `@pytest.mark.real` to give it real processes in such a file. Each simulated test gets all of its fixtures anew,
even those of the file's scope. If you suspect the simulator, `pytest --real` gives real processes to every test that does not ask for `world`.

| To do this | Use |
|---|---|
| Kill, restart, pause or wipe processes | `cluster.kill`, `restart`, `pause`, `resume` and `wipe` |
| Fill a disk | `resource.prlimit(cluster.pid("node-2"), resource.RLIMIT_FSIZE, ...)` |
| Have nodes join | `cluster.up(nodes=6)` |
| Lose the catalog | `cluster.wipe("etcd")`, or `lose_catalog` of `tests/support/backups.py` |
| Cut processes off from everything, or from some others | `world.cut(cluster.slots("m1"))` or `world.cut(some, others)`, and then `world.heal()` |
| Patch the servers too | `with world.everywhere(): monkeypatch.setattr(...)`. Any other patch of an attribute holds only in the test's own code, but a change to a module's dictionary or list reaches every process |
| Run one server with other code | Start a script of `tests/` that patches and then runs `medoid`, with `[sys.executable, "-P", script]` |
| Simulate outside pytest | `with World(seed) as world, Cluster(folder) as cluster:` |

`world` is a fixture. A test fails with `Stuck` once it has used half an hour of simulated time. The servers' logs are in the cluster's folder, as usual.

#### Replaying a run

The delay of every message and thread, and every random ID, follows from a seed. Each test has its own, and `--simulation-seed N` gives all of them others.
The order of Python's sets matters too. `pytest -n` therefore sets `PYTHONHASHSEED=0`, and you must set that yourself to replay a test without `-n`.
`world.history.digest` is equal for two runs in which the same things happened. Before you commit a simulated test, run it with a few seeds.

#### Searching histories

`tests/search` plays seeded histories of writes, imports, purges, jobs, refreshes, faults, changes of members, compute-only nodes, removals of dead nodes, backups and restores, and holds every answer to a model of the promises.
At the end it searches the disks and the caches for purged vectors. `make test` plays eight fixed seeds, and checks that five planted bugs are found.

```sh
python -m tests.search --minutes 30                     # new seeds on every core; it prints how to replay each failure
python -m tests.search --replay 25 --folder /tmp/logs   # one history, step by step
python -m tests.search.churn                            # an hour in which a machine is replaced every 30 s
```

#### What needs real processes

- **Anything that races against work.** Computing takes no simulated time, so a long job ends within moments. A test that means to strike
  in the middle of a job may pass without having done so. Check for this when you move a test. Tests under load gain little here in any case.
- **etcd itself.** The three members share one store, and answer while two are in touch. There is no Raft, no damaged or old disk, no quota, and no spare ever takes a seat.
  `tests/simulator/test_store.py` sends the same requests to that store and to a real etcd, and requires the same replies.
- **The operating system:** memory, descriptors, a disk that hangs, TLS, TCP's own time-outs, a terminal, standard input, and nodes that share a box's cores.
- **What a module reads or keeps for its whole process,** such as `MEDOID_KERNEL` and the counters in `/metrics`. All simulated processes share it.
- **Other programs,** such as an S3 server or `curl`, and the crashes of the process in which a node reads files. A test's own servers in threads do work.

# Upkeep by machine, and a status for clusters that are never whole

## The problem

At 800 machines of 8 nodes, 0.4.0 would rest 64 s between surveys, and each coordinator would hold 12,800 connections. Each scrape of `/metrics` would ping and inventory 6,400 nodes,
and the nodes would ask 640 times a second whether they had been displaced. `healthy` would never be true. These figures are from reading the code.

## What was chosen

| Part | Now | Not chosen |
|---|---|---|
| Survey | One node of each machine asks its neighbours. Whoever is missing from its answer is asked directly, so a failed relay costs time and no more | Nodes pushing their inventories: garbage collection needs them to be later than its reading of the catalog |
| Metrics | The steward writes what it found to the catalog, when that changes | A cache in each coordinator, which still asks every node |
| `status` | Asks afresh. Above 1,024 nodes its pings go by machine, and the copies are the steward's count if the same disks answer. A drain always asks afresh | |
| Displacement | A node that surveys reach asks every 5 minutes | |
| Connections | Above 1,024 nodes only one node of a machine is kept warm. A pool keeps idle connections up to a quarter of the process's descriptors | aiohttp's `limit`, which bounds only those in use |

`healthy` keeps its meaning. `safe` and `needs_person` are new. A problem needs a person unless its check says that it passes, so a new kind of problem is never taken for harmless.

## 800 machines at once

`python -m bench.upkeep` runs real coordinators and etcd, and 6,400 nodes in 13 processes. All of that shared three cores here, which makes every timeout bite. One run each, so the gains cannot be told apart.

| Change | What the profile had shown | Then |
|---|---|---|
| None | | No coordinator answered `status` after two minutes |
| Few pings under way to nodes that are down | A third of a coordinator's time went to them. A node is recorded before it listens, so thousands are down for a moment | 3,857 had joined after two minutes |
| 50 such pings a second, more as soon as one comes back; only the changed records of nodes are read | Reading all records twice a second took a quarter | Not healthy after four minutes |
| A joining node waits 5 s before it pings its coordinator. The script also polled `/metrics` in place of `status` | A quarter went to serving calls. My guess was the pings of waiting nodes | All 6,400 in about 3.5 minutes, with a third of a core for each coordinator |

In the last 15 s of that run the coordinators used 0.16 to 0.19 cores, with no collection. They held 6,800 descriptors, not 1,600, since the starved relays had failed and each node had been asked directly.
`status` did not answer within its 15 s there. One cause is real: a first survey that was cancelled began again from nothing. It now runs on.

## What was still quadratic

On 32 quiet cores 6,252 had joined after 200 s. Part of that was the script's: all machines had one address, and so displaced each other's TLS sessions. It also waited for a snapshot, whose frame its nodes cannot make.
Each machine now has its own address, and 24,000 segments are planted. The rest was real.

- **Displacement fed on itself.** Only a survey through a relay counted as being asked. So with one node a machine, or whenever surveys were late, every node made a handshake with a coordinator every 10 s, which made surveys later.
- A node is recorded before it listens. Each coordinator called it at once, took it for down, and later made a handshake with it and its neighbours. During a rush of joins those calls now wait.
- A slow relay had its eight nodes asked directly. It is now asked twice first.
- A round counted each file's copies five times, and compaction could spend a sixth of a core on finding nothing to do.

One run each, with everything on four cores of a busy box. The changes were made together, so their gains cannot be told apart.

| Machines x nodes | With | Joined | Idle cores: the steward; the others | `status` |
|---|---|---|---|---|
| 800 x 1 | none of these | all in 63 s | 0.36; 0.14 | 1.7 s, and up to 8.8 with a silent rack |
| 400 x 8 | only the last | 3,047 after 150 s | | |
| 400 x 8 | all | all in 107 s | 0.13; 0.05 | 7 s, and timed out after a kill |
| 800 x 8 | all | 5,477 after 195 s and rising, when it was stopped | | |

So the target at 800 x 8 is unconfirmed: four cores cannot play that many. `status` was changed to use the steward's count after these runs, and has not been timed since.
At 800 x 1 each coordinator held 2,500 descriptors, and `/metrics` took 0.08 s. The 17 killed machines were repaired within 90 s, and the silent rack within 130, each with its wait of 60.
The longest stall was 0.29 s of CPU time, and 0.6 while nodes joined (1.6 at 800 x 8). The steward grew from 290 to 510 MB meanwhile, which I have not explained.

## Machines that keep failing

`python -m bench.attrition` has 50 machines on four cores, one of them killed, and one more paused for good each minute, between two operations. One run. Mean seconds, and the worst:

| | All up | Minute 1 | 2 | 3 |
|---|---|---|---|---|
| Job | 3.24, 3.69 | 3.27, 3.74 | 3.39, 4.27 | 3.00, 3.39 |
| Snapshot | 0.98, 1.24 | 0.97, 1.18 | 1.07, 1.87 | 0.98, 1.45 |

A drain then took 14 s. The machines share their cores, so this shows waiting, and not the lost capacity, which [triples.md](triples.md) calculates.

Idle nodes were said to take twice the time of 0.4.0's. Sixteen in an empty cluster now take 0.030 to 0.033 cores in all, beside 0.034 to 0.035 on 0.4.0.

## 800 machines of 8 nodes, on quiet cores

`bench.upkeep --tls` ran three times in turn with 3fc8904 on 32 AMD cores, and each run was stopped after 115 s. By then 3fc8904 had 5,979, 4,624 and 4,707 of the 6,400 stand-in nodes. c50df50e was healthy after 75, 90 and 76 s.
While files were being planted, the steward used 0.17 and 0.19 of a core, and the others 0.04. Event loops stalled for 2 to 3 s once in each join.
The limit was too short: no run reached the idle spell with files, or `status`. A dozen processes may also have been left over from the first stopped run.

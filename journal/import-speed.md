# Importing through three coordinators

## The problem

On 125 machines an import reached 937 MB/s with 24 coordinators, but only 134 to 174 MB/s with the three that the install guide starts.
That is about 50 MB/s each, or 20 s of one core for each GB.

`bench.importing` gave the same figure on one box: into 1,000 partitions, the coordinators' event loops spent 24 CPU s a GB. The first guess was TLS.
But with 60 partitions the same bytes cost 6.5 s. A profile showed the other threads cutting each 16 MB batch into a section for each partition, in
several calls a section that each give up the GIL. The loop gives it up too, for every TLS record, and they spent their time handing it back and forth.

## Options

| Option | |
|---|---|
| Importers write straight to the nodes | The coordinators would touch no byte. But nodes accept only the cluster's secret and are closed to users, so it needs signed tickets and open ports. Not built. |
| Importers cut the rows | The cluster must check them all the same, and curl users would gain nothing. Not built. |
| Worker processes in each coordinator | Ends the contention, but 10,000 partitions would still cost three machines what all the nodes could share. Not built. |
| **The coordinator passes the body on, and an intake node checks and cuts it** | Chosen. The bytes made that trip anyway. |

## Figures

`python -m bench.importing --gigabytes 3 --importers 6 --nodes 18`, under TLS, on an otherwise idle 32-core AMD EPYC with one disk. Three alternating runs
of the commit "Let a node check and cut each large write", as it was before it was rebased, and of its parent; median and range.

| Partitions | Rows are cut by | Coordinators' CPU s a GB | Of that, their loops | MB/s on this box |
|---|---|---|---|---|
| 1,000 | the coordinator | 63 (44 to 64) | 24.1 (17.5 to 25.5) | 34 (30 to 40) |
| 1,000 | a node | 6.3 (6.1 to 8.2) | 6.2 (6.0 to 8.0) | 75 (58 to 79) |
| 60 | the coordinator | 11.5 (11.0 to 32) | 6.6 (6.5 to 19) | 122 (73 to 123) |
| 60 | a node | 6.0 (5.6 to 6.1) | 5.9 (5.5 to 6.1) | 141 (134 to 145) |

At 6.2 s a GB three loops are full at 484 MB/s, against 124 before. That is a bound and not a rate that was reached: this box also ran the importers, etcd
and all nodes, which took 48 to 130 CPU s a GB. The loops' figure includes their idle rounds during the run, so a faster run should cost a little less.

## Bodies that arrived twice

On real machines 25 importers reached 425 MB/s, and the coordinators received twice the data. We had put that down to copies of slow writes. But each importer
kept 12 parts of 16 MiB open, 4.8 GB in all, and three coordinators hold 3 GiB for a team. A body that gets a 429 still arrives, is decrypted and thrown away,
and is sent again within a second. So was one that had waited 3 s for sealing. Six importers never showed it.

| Option | |
|---|---|
| `Expect: 100-continue` | The plain answer, but urllib3 does not wait for it. Not built. |
| A fixed, smaller number of open parts | Slows a lone importer, and one far away. Not built. |
| **A window that follows the delay** | In a model, 25 importers keep at most 224 parts open, even with 25 coordinators listed (1,200 before), and one still opens 48. Alone it is not enough: when all start at once, their quickest answer has already queued. |
| **A part waits, unread, for room** | TCP holds the sender back. Alone, it would let 25 coordinators hand the nodes 19 GB at once. |

A part is also no longer copied to another coordinator for being slow, in its first 40 s. A silent coordinator is left as before.

`python -m bench.importing --gigabytes 5 --importers 25 --nodes 18 --partitions 100`, with the data in memory, on an otherwise idle 32-core AMD EPYC.
Three alternating runs. The idle cluster's CPU time is taken off, and Arrow is 1.06 times these files.

| | Received, over the files' bytes | MB/s for a coordinator's core | MB/s on this box |
|---|---|---|---|
| before | 2.55 (1.99 to 2.83) | 98 (65 to 132) | 143 (105 to 183) |
| after | 1.06 (1.06 to 1.07) | 202 (199 to 214) | 199 (178 to 211) |

With 25 coordinators listed, 6 importers and 1.2 GB on 6 cores, they received 1.08 times the bytes, and nothing timed out (one run).

## What a byte still costs

In a profile, encryption takes a fifth of the loop's time, and so do the sockets. Copies take a tenth, and the interpreter a third. The first touch
of each body's pages took 12 to 26%.

- *A pool of buffers* (the commit "Use the memory of large request bodies again") only moved those faults. glibc raises its threshold for `mmap` when a
  large block is freed. None was any more, so it mapped each TLS buffer afresh: 4.7 s a GB with the pool and without.
- **Having glibc keep freed pages** (`mallopt`): 4.2 s. These are single runs on a busy box. An earlier trial gave 6.5 against 7.3, within its noise.

To go well past 600 MB/s, add coordinators. Tickets for writing straight to the nodes would open every node's port to users, to save what one more coordinator gives.

On real machines (25 importers, 3 coordinators, 32 machines of nodes, 26.8 GB, one run) the rate was 410 MB/s, **short of the 500 aimed at**. One
coordinator's count was 1.1 times its third of the data, so the copies are gone. We had expected nearly 600. Those machines tunnel their traffic through the
same cores and run Python more slowly, but we did not record the coordinators' CPU time, so that they were the limit is a guess.

## What had to be kept

- The quota is charged before the node writes, by the body's size. A body that unfolds to more than twice that comes back to the coordinator, which
  charges its real size first.
- Each attempt has its own file name, so a slow node and its stand-in never write different bytes under one name.
- A node of an earlier release does not know the call, so during an upgrade the coordinator does the work as before.

## Loading from many machines

Writing the instructions turned up a fault. An import that ends closes an earlier attempt on the same paths once it has replaced as many rows as that one wrote.
Another machine's import of its own `/data/share`, with no row sent yet, met that test. An import's description now names its host.

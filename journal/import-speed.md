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

What is left in the loop is TLS in, TLS out and a copy. We guessed that fresh pages were much of it, and had glibc keep freed memory (`mallopt`). With 4 GB, 24 nodes,
96 partitions and the data in memory, that gave 6.5 s a GB (5.4 to 6.5) against 7.3 (5.7 to 12.8): within the noise, so it was left out. The box then reached 170 to 215 MB/s
in five runs of six. For a clear margin over 500 MB/s the bytes must bypass the loop, by one of the options not built.

## What had to be kept

- The quota is charged before the node writes, by the body's size. A body that unfolds to more than twice that comes back to the coordinator, which
  charges its real size first.
- Each attempt has its own file name, so a slow node and its stand-in never write different bytes under one name.
- A node of an earlier release does not know the call, so during an upgrade the coordinator does the work as before.

## Loading from many machines

Writing the instructions turned up a fault. An import that ends closes an earlier attempt on the same paths once it has replaced as many rows as that one wrote.
Another machine's import of its own `/data/share`, with no row sent yet, met that test. An import's description now names its host.

# Imports on hundreds of machines

## The problem

The import by the nodes had run on four nodes, and 2B rows were to be loaded on 800 machines of one core and 4 GB. Two things said that it would not work.

- On 24 nodes and 32 quiet cores it gave 116 MB/s, and eight clients gave 111.
- With 800 real nodes on one box, 1 GB stood at 18% after 150 s. The nodes spent 60% of their time on handshakes.

The first guess for the 116 MB/s was something serial, such as one epoch at a time. But twelve nodes kept four cores 98% busy, at 62 MB/s on the disk and 71 on a tmpfs.
Each byte is synced about seven times, as three batches and three segments with their keys. At 62 MB/s the one disk was 60% busy, shared with other work, and it takes 1.5 GB/s of plain synced writes at best.
So the disk is the likely bound, which would also explain why clients and nodes got the same. A cluster has a disk for each machine.

## The full size, by arithmetic

2B x 64 float16 in 1,600 files, on 800 machines. A row has about 170 bytes in a batch and 190 in a segment. The counts under "after" are from `python -m bench.importing_wide`,
which runs the real coordinators and etcd against stand-ins for the nodes. Those under "before" are calculated, but for the epochs, and so are the memory, quota and deadlines.

| | Before | After |
|---|---|---|
| Parts, batches and commits | 4,800 of 68 MiB; a commit is three records, under 1 kB | the same |
| Unsealed at once | 1,410 parts | the same, and at most 4,000 (at 768 dimensions 7,500 would have passed the backlog's limit of 6,000) |
| Epochs, and segments of a tablet | 13 | 8 |
| Files synced on a machine | 18 batches, 39 segments | 18, 24 |
| Pieces cut from batches | 3.8M of 90 kB | 134,400 of 2.5 MB, and 180,000 of 2 MB from the relays |
| Nodes that one pulls from | 300 to 500 in each epoch, all 800 in the end | 56 in an epoch, and up to 82 in all |
| Orders | each listed every batch: 1 GB | 78 MB, with the layouts |
| Batches on the fullest disk | about 3 times the mean, since a node's two partners were fixed by a hash | even: a node draws one of its triples for each part |
| Most bytes on a node | | 2.0 GB, of which 1.5 stay |
| The driving coordinator | | 34 CPU s and 240 MB, sealing too |
| A member of etcd | | 15 to 20 CPU s, 110 MB |
| Memory of a node with `--memory 2G` | | two parts of 250 MB, a lot of 60 and a seal of 600, as the board counts them |
| Examining 1,600 URLs | 3,200 calls in two bursts from one node, and 16 threads for 800 servers | 1,600 calls, 256 at once, and 64 threads; about 8 CPU s on that node |
| Quota of rows | four fifths of the disks: 5.6 of 7 GB | the same |
| A silent peer's calls fail after | 1.9 s | 20 s |
| A part's, a seal's and a pull's deadline | an hour; 390 s; 130 s | 60 s more each |

## Two hops

| Option | Why not, or why |
|---|---|
| All-to-all, a few pulls at a time | Each machine still keeps 1,600 TLS connections, and TCP probes each of them every 4 s for five minutes |
| Few, huge epochs on kept connections | The same connections, and the disks hold an epoch twice |
| Cut each part into a batch for each band | 28 times the records in etcd and the synced files, and as many pieces as before |
| A relay that gathers when it is first asked | Every order would still list every batch, in case a relay fails |
| **The coordinator has each band's lots gathered, and then orders its seals** | Chosen. Nothing new is stored, and a lot that is lost is pulled from its batches |

Only the last was built. It costs a sixth crossing of the network, so it starts at 48 homes, where the jobs' grid does. That bound was not measured, and on 50 machines one hop may well be cheaper.

Against 800 stand-ins, whose cores need 22 s, one run each:

| | Seconds | Epochs | Parts made | The driver's CPU s |
|---|---|---|---|---|
| Two hops | 69 | 13 | 5,451 | 47 |
| and 16 commits at once, epochs sized by the whole import, and longer patience with busy peers | 48 | 8 | 4,800 | 34 |

Those three were not timed apart. In the first run half of the driver's time went on TLS handshakes with etcd, because each of hundreds of commits opened its own connections.
The early epochs were small because an epoch may be 0.3 of its collection, and the sealer knew only what had arrived. It now reads the running transfers' sizes.

2B x 768 on stand-ins of two cores took 252 s, on an overloaded box: 25,600 parts, 30 epochs of 107 GB, at most 13.7 GB on a node, and 153 CPU s and 320 MB on the driver. The stand-ins were 40% busy.
Epochs follow each other, so gathering the next one's lots while this one is sealed is the next gain in time.

## Slowness must not make load

With 800 real nodes at a fiftieth of a core each, the two hops collapsed as well. One unanswered ping ended a call, the tablet was ordered again, and it then pulled from all holders in place of each relay that was slow: 25,000 times.
Slow calls also set off examinations for ailing peers, whose pings took three times the CPU time of the real calls, on 49 overloaded nodes.

So from 48 nodes on, an import's calls are made `patiently`, a failed relay is replaced, and a failed tablet is tried twice more before its epoch is given up. The price is that a paused machine holds an epoch for 20 s, and not 2.
On 52 real nodes and four cores, with one killed and one paused at a third of the way, the import ended with the right digest and two relays replaced.
The 800 nodes on one box now import their 1 GB in 136 s, with 256 pulls past a relay (one run). The callers' patience with slow peers had meanwhile been raised in general too.

## On real machines

52 machines of one core, with the full size's 2.5M rows each, imported 17 GB in 77 s and 7 epochs. A machine was busy for 48 s, of which its node took 23.5, and the tunnel and the kernel the rest.

## The merges afterwards

An import leaves each tablet in about eight segments. Merging them writes and sends everything once more, and on those 52 machines it ran for five minutes, under the jobs. Three of four main jobs had a straggler of 4 to 6 s.

| Option | Outcome |
|---|---|
| Slow a merge down while its box runs tasks | Built first, and in force in that run. It was not enough: the copies' bytes cost a tunnel most of a core, and a slow merge meets more jobs |
| Merge before the import ends | The disks hold everything twice, or it takes four rounds of 45 s |
| Never merge large segments | A tablet of 768 dimensions would stay at 4 GB in 30 files |
| **Wait for two minutes without a job or an import, for at most an hour** | Chosen, for merges of over 64 MiB that free little. The slowing stays, for a job that comes meanwhile |

## CPU time

The target of 20 CPU s a GB is missed: the nodes take about 40 under TLS on a busy box. On 1.4 GB of float16 over HTTP, that is about 17 on the event loops, 9 for reading, 8 for sealing and 5 for the disks.

| Tried | By itself |
|---|---|
| A crossing under TLS, and in plain text | 2.1 and 0.75 CPU s a GB, at both ends together |
| Slices of 128 or 256 KiB, AES-128, or a higher threshold for `mmap` | 1.7 to 2.3: nothing beyond the noise. Not kept |
| Parquet decoded in batches of an eighth to a 32nd | 3.0 to 4.4 CPU s a GB, against 2.6. Not kept |
| Older keys found by one merge, and not two searches | 10 ms for 45, with 500,000 hashes on each side |
| One maximum for a block of vectors, before one for each row | 12 ms for 39, for 500,000 rows of 64 |
| Each label hashed once for the checksums | 12 ms for 73, for 500,000 |
| Several windows of read-ahead for remote Parquet | The web server's CPU time fell from 1.5 to 1.2 s a GB |

Together the four that were kept did not show above the noise of whole imports: 40.7 and 44.5 before, 41.2 and 38.5 after, at a load of about 100.

The reading process, below, costs more than they gain on a small import: 1 GB on six nodes took 44 and 46 CPU s a GB with it, and on twelve nodes 38 and 39 before it. Each reading node starts one.

The next step would be parts with one unsynced copy, which are read again if it is lost. That saves two crossings and three synced writes, or about 9 of the 40, and would halve the load on a shared disk.
It was not built. A listed batch is taken for durable by repair, health, losses, drains and backups. An unlisted one needs its receipt in the epoch's own commit, and a transaction holds 128 operations.

A seal of 400 rows a tablet takes the nodes 27 ms of CPU time for each tablet, on six warm nodes. The 100 ms of journal/tablets.md were not reproduced, and nothing was changed for it.

## Files that unfold

A Parquet file of under 2 MB can hold 5 GB of text in a dictionary. Such a file ended the node that read it, and then three more.

| Option | Why not, or why |
|---|---|
| Judge by the footer | It does not show a dictionary's expansion, it may lie, and each format needs its own rules |
| A capped memory pool | pyarrow has none |
| `RLIMIT_DATA` on the node | It counts address space, and any thread may be the one that is refused |
| **Read in a child process, and end that when it passes its turns' memory** | Chosen. It also contains a crash in Arrow |

All of a node's calls share one child. If that ends, each is tried again alone, so only the guilty file is refused. The child takes about 0.6 CPU s to start, which made the examining of eight files take 3.9 s and not 2.6 to 3.2. It ends after 10 idle seconds.

## Disk

`python -m bench.importing --gigabytes 1 --nodes 6 --partitions 10000 --importers 4`, one run each. The peak over what one import leaves was 1.08 by the nodes, 1.26 by clients, and 2.07 by the nodes if every row is replaced, before the merges that follow.
The earlier 1.85 was over three copies of the files, which lack the segments' keys. By that measure these are 1.28, 1.55 and 2.44. Nothing was changed for it.

## Full disks

The first test of them hung. A failed seal began the transfer again, which reset the count of its failed parts, so the user heard nothing for ten minutes. A seal that disks have refused for 30 s now ends the transfer.

## The disk was not the limit

On 32 quiet AMD cores with all data on a tmpfs, 8d141b6c imported 2.1 GB into 10,000 partitions on 24 nodes, with TLS, three times in turn with 0.4.0. All three of 0.4.0's runs were stopped unfinished after 70 s, set-up included.

| | MB/s, to a ready snapshot | CPU s a GB: nodes | coordinators | The disks' peak, over what is left |
|---|---|---|---|---|
| Eight clients | 157, 144, 155 | 64 to 68 | 5.9 to 6.4 | 1.24 to 1.28 |
| The nodes | 147, 144, 151 | 59 to 65 | 1.6 to 1.9 | 1.06 to 1.07 |

So the guess that one disk held the rate at 116 MB/s was mostly wrong. Only about 13 cores were busy, and what the others wait for is still unknown. At 65 CPU s a GB, all 32 would barely give 500 MB/s,
and three coordinators at 6 s a GB cannot pass more than that. [On 496 machines](two-billion-rows.md) the rate was 1.8 GB/s.

# The storage design

The store has to do four things that pull against each other:

- acknowledge a small insert in tens of milliseconds;
- load hundreds of megabytes a second into 1,000 partitions;
- give every job a fresh snapshot, a thousand times an hour, each kept for a week;
- lose nothing when any request, including a delete, runs late or twice.

[docs/storage.md](../docs/storage.md) says what it does. This page says why.

## One set of files for all snapshots

The plain design gives each epoch a manifest that lists its segments, and a snapshot keeps those alive. Once small
segments are merged, each live snapshot then pins its own generation of files. At 1,000 snapshots an hour, kept for a
week, with inserts touching all of 1,000 partitions, that is up to 168,000 x 1,000 x 3 files. Repair would have to rewrite
168,000 manifests to move one big segment. I ruled it out by that count and did not build it.

Instead every row version carries its epoch, as in an LSM tree with sequence numbers. There is one current *layout* for each
collection, and a snapshot is an epoch number plus a manifest that names no files. Merging and repair change the layout
alone. The price is 12 bytes a row, and a mask when a share is loaded: 1.5 ms for 200,000 rows.

It paid twice more. `delete` must name the snapshots that still hold its IDs; that was planned as a lookup job for each
snapshot, and is now one pass over the IDs' versions for all of them. And pruning is safe by one rule: only the current
epoch can be given a name, so an older epoch that has none never will.

## The seal merges small segments itself

A seal under small inserts writes a tiny file for each partition. Merging those in the background would cost as many
files and fsyncs again, and would race with the next seal. So the seal folds the newest small segments into the file that
it writes anyway, and the steward only touches segments over 512 KiB. They meet only after 15 quiet seconds; then a
compare on the segments' names decides, and the loser's file is garbage.

Not built: leaving a small epoch unscattered, as one file that every share reads a slice of. It would save the fsyncs, but
every job would then depend on three nodes for all partitions, and live rows would still have to be counted at the homes.

CPU for one 200,000 x 64 float32 partition, median of 7, on a busy box:

| | ms |
|---|---|
| map and verify every byte | 2.6 |
| share from one clean segment (no copy) | 1.5 |
| share from that and three small segments | 20 |
| share from 13 equal segments, as an import leaves them | 32 |
| seal two rows: read and verify the keys, replay, pack | 1.6 |

Verifying is so cheap that it is done on every load, and again after the task: a mapped file can change under it, and
reading a private copy took 65 ms.

## Any coordinator seals

Sealing was meant to be the steward's job. Then every snapshot would wait out an election when the steward is paused, and
one process would seal for 40 teams. Publishing is a compare-and-swap anyway, so whoever needs a seal does it, behind a
leased lock that only saves work. No transaction closes the epoch either: the sealer takes a prefix of the batches in commit
order, and the head records the last one's revision.

## Garbage: a floor, not a list of retired IDs

"Delete only what was retired by compare-and-swap" needs a record for every attempt, written before the attempt, which is
a third trip to etcd for each insert. A floor retires all old attempts at once: copies are stamped with a clock kept in etcd,
commits compare their stamp with the floor, and the steward deletes only below it. A long merge holds the floor back with a
leased mark, so it cannot starve; a paused coordinator loses its mark, and its commit fails.

The same clock settles request IDs. Refusing retries older than a window seems to need the client's clock. Sending the
request's age instead does not work, as a request can sit in a paused coordinator's socket. So the client echoes a ticket
from the cluster's clock, and the commit compares it with the horizon below which receipts were dropped.

A write without a request ID gets a receipt too. The etcd client resends a transaction that timed out, and the first copy
could otherwise commit after the batch had been sealed and deleted, leaving a record with no file and a seal stuck for ever.

## An import gives the same rows however its parts race

Parts are sent in parallel. With commit order alone, an ID that occurs in two files would keep either vector, and the
subset could differ from `select --from` on the same files. Each version therefore records its import and part (8 bytes a
row), and within one import the highest part wins. Holding all parts back until the end would do too, but would keep
the whole import on the intake nodes.

## A coordinator sends a large batch once

At first the coordinator sent all three copies itself, which is the shortest path for a small insert and still is how those go.
For an import it makes the coordinator's event loop and link carry four times the data. Now one of the three nodes gets the
batch and sends the other two copies. With TLS, 403 MB in 16 MB batches, three runs each on a busy box:

| | seconds | CPU seconds in the coordinators' event loops | in all their threads |
|---|---|---|---|
| three copies from the coordinator (a6676cf) | 1.8 to 2.3 | 2.4 to 2.8 | 3.8 to 4.7 |
| one copy, passed on | 1.5 to 1.7 | 1.3 to 1.5 | 2.5 to 3.0 |

On one idle box without TLS it made no difference: 79 to 99 MB/s before and 84 to 95 after, for 2 GB. There every byte is
written six times to one disk, and a third of the cores are busy. I take the disk to be the limit, but did not prove it.

## A digest of the rows, not of their history

The first digest chained the batches' digests, so importing the same files twice gave two digests, and a third in process.
People cite it. Now each version stores a checksum among its keys, and the head keeps their sum: a seal adds the new rows'
and subtracts those of the rows it replaces, without reading an old vector. The model test checks the running sum against
a recomputation after every epoch.

## Waits under one fault

Worst wait in seconds, with inserts and snapshots running on 12 nodes, 4 machines and 48 partitions; one run at b62237e on a
busy box. Machines m0 to m2 also hold a coordinator and an etcd member.

| Fault | 20 rows | 2 MB | Snapshot |
|---|---|---|---|
| none | 0.13 | 0.08 | 0.32 |
| node paused | 0.06 | 0.54 | 1.67 |
| machine m3 paused | 0.23 | 0.58 | 2.22 |
| steward paused | 1.52 | 0.08 | 1.70 |
| machine m1 paused | 1.51 | 1.98 | 3.71 |
| machine m2 killed | 1.07 | 1.08 | 1.24 |

## What went wrong

**Hedging made a seal collapse.** Every read and every build was tried on a second node after half a second or so. The first
load of 520 MB into 1,000 partitions on 100 nodes, on an overloaded box, took 102 s and 777 CPU seconds to seal. When all
nodes are slow, all calls get hedged, and a hedged pull of a group of batches turned into one call for each. Now a process
has a budget of hedges in flight (2 for reads, 16 for a seal's builds), which is enough for one straggler. In the same change
the intake nodes became fixed threes, so a partition pulls from 11 nodes and not 32. That gave 17 s and 197 CPU seconds.

**The rest was not storage at all.** I guessed at connections and fsync. A profile showed Python's parser: Arrow imports
pandas at its first conversion, in each of the 100 nodes. Keeping pandas out gave 3.6 s and 36 CPU seconds. NumPy does
the same with `numpy.ma`: loading that before the forks took a first seal on 300 nodes from 45 CPU seconds to 26.

**A node stayed full.** After a refused write a node reported a full disk until its next good write, and repair sends
nothing to full nodes. The full-disk test took 18 s to become healthy, and only by luck. Such a node now tries a write itself.

**Found by reading the code again.** A seal that could not finish, for one unreachable partition, was retried twice a second
and wrote all the other partitions each time, which would have filled the disks. The failed partition now goes first. And a
copy whose folder could not be synced was refused but still listed in the node's inventory.

## The figures of 0.1.0

[storage.md](../docs/storage.md#measured) has today's. Loading has become faster since, while an unchanged snapshot takes longer and a node holds more at most.

`python -m bench.storage speed --nodes 100 --partitions 1000 --points 8000000 --writers 12`, three runs on one otherwise
idle 32-core AMD EPYC machine whose one disk takes every copy, at commit b1d8d26:

| | Range over the runs |
|---|---|
| Insert of 20 rows | median 14 ms, p99 39 to 48 ms |
| The same while snapshots are taken | median 15 to 16 ms, p99 45 to 56 ms |
| Fresh snapshot, inserts running | median 0.67 to 0.77 s, worst 1.24 s |
| Fresh snapshot, nothing changed | median 13 to 16 ms |
| 2 GB from Python to a sealed snapshot | 84 to 95 MB/s |
| Memory of a node afterwards | median 24 to 27 MB, most 52 MB |

`python -m bench.storage growth --writers 3` runs 5,000 cycles of insert, snapshot and job on 4 nodes, keeping snapshots and
jobs for 60 s. On the same kind of machine, shared with other work, at commit 321cf3e:

| Cycles | Files on all nodes | etcd | Live snapshots | Median job |
|---|---|---|---|---|
| 500 | 4,803 | 2.1 MB | 231 | 0.68 s |
| 1,500 | 6,579 | 3.3 MB | 295 | 0.46 s |
| 3,000 | 5,901 | 3.3 MB | 289 | 0.47 s |
| 4,500 | 3,435 | 3.3 MB | 161 | 0.86 s |
| 5,000 | 6,261 | 3.3 MB | 295 | 0.54 s |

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

[The last section](#figures-of-030-and-earlier) has those of 0.3.0. Loading has become faster since, while an unchanged snapshot takes longer and a node holds more at most.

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

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Placement

A row's partition is a range of a keyed hash of its ID. So placement is random whatever order rows arrive in, and all
versions of an ID meet in one partition. Each partition has three *homes*, nodes on different machines. Results depend on partitions, never on nodes.

The copies of every file lie on one of the cluster's *triples* of machines. There are 0.8 to 1.125 times as many triples as machines, and all collections share them,
so few outages take a whole one. A machine is in about three, or more if it has more nodes than the others. With three or more `--rack` labels, no two machines of a triple share a rack, and with two, each triple has both.
Without labels, they are at least an eighth of all the names apart, because the machines of a rack tend to have adjacent names. A copy that had to go to a spare is later moved to a triple.

In a new collection every node is the first choice for the same number of partitions, give or take one, and so is every machine of the same size.
A machine that comes or goes only takes or leaves places in triples, which moves about its share of the copies. Each job levels its work over the holders.
First choices are evened out again once 15% of them are misplaced, which moves up to twice the share of the machines that changed.
A small collection whose partitions nearly all have different machines as their first choice is already even.

`python -m bench.placement` runs this code for 800 machines of 8 nodes, and 10,000 partitions:

| Machines down at once | 8 | 16 | 40 | 80 | a rack of 40 |
|---|---|---|---|---|---|
| Chance that some file is out of reach | 0.05% | 0.5% | 9% | 54% | 0 |

A whole collection hangs on its layout, and a snapshot on its manifest. So these two kinds of file have five copies, if there are five machines.
`medoid status` counts a copy as missing only while a file has fewer than three.

#### Tablets

A *tablet* is a run of neighbouring partitions with the same homes and the same files. Rows are sealed, merged and repaired by tablet, so that work follows the nodes and
the bytes. A collection starts with about one tablet for each node. The steward cuts one that passes 512 MiB, unless an import is running or it has only one partition.
It joins neighbours with the same homes up to 256 MiB. The parts of a cut tablet share its files and read only their own range, until compaction gives each its own.

Up to release 0.4.0 each partition had its own files. After an upgrade, the steward moves and joins those while the collection serves. Digests and subsets stay the same.

#### Splits

A collection's partitions double whenever they average more than `split_at` rows. They never merge again.

| Created with | Starts with | `split_at` |
|---|---|---|
| nothing, or `expected_rows` | one partition for each 200,000 expected rows | 250,000 |
| `partitions` | that many | none: the count is fixed |
| `split_at` too (Python and HTTP) | the same | as given, at least 100 |

The seal that passes the limit counts the rows of each half, and publishes the new partitions with its epoch. So a job never meets
an oversized snapshot, unless that count failed; the next seal then tries again. No row moves then, and no write or job waits.

A snapshot keeps the count that it was taken with, and so its digest and its subsets. A task on an older snapshot collects its rows
from the nodes that hold the parts now, which is slower. The count stops doubling before it would pass 16,384.

`python -m bench.growing --cores 6` grows a collection of 768 float16 that was told no size, on 8 nodes with `--memory 4G`, while jobs run. Every job
succeeded, the first snapshot kept its subset, and the nodes held at most 3.85 GiB (PSS). One run on 6 cores of a busy AMD EPYC:

| Rows | 50,000 | 400,000 | 800,000 | 1,500,000 |
|---|---|---|---|---|
| Partitions | 1 | 2 | 4 | 8 |
| k = 100, right after loading | 2.1 s | 6.4 s | 9.1 s | 20 s |

### A write

1. **Intake.** A coordinator checks the batch, sorts it by hash and sends it whole to one of the collection's 11
   intake triples. A batch over 1 MiB is sent once, and that node sends the
   other copies; if it came as Arrow and is under 64 MiB, that node also does the checking and sorting.
   When all three have synced it, the coordinator commits it to etcd and answers.
   Commit order decides which write of an ID wins. A delete is a write too.
2. **Seal.** The waiting batches become an *epoch*: one new segment for each tablet that they touch, or one in the tail, synced on
   three machines, on substitutes if homes are down. One compare-and-swap then publishes it. Any coordinator seals: when a
   snapshot needs it, when a batch is 5 s old, or when half an epoch's worth is waiting. A purge's delete always starts an epoch.
   An epoch of several batches gives a tablet at most 256 MiB, and about a sixteenth of the least `--memory`. Past 256 MiB and 4 MiB a node it is at most 0.3 of its collection, or of a running transfer, since it is on the disks twice
   for a moment. A seal or a merge that does not fit in memory works through a range of hashes at a time.
   From 48 nodes on, large batches reach the tablets in two hops. Each home gathers its neighbours' rows from a share of the batches, so on 800 machines a node pulls from 56 others.

A node that is slow, full or silent is passed over for another. A spare gets the third copy of a file once that has taken 0.2 s more than twice
the time of the first two, and 0.1 s for each MB past four. A write goes on with two copies only if no third machine can take one: all the others are full, out of reach, or have
stored nothing for a further 9 s and 0.4 s for each MB. A disk whose copies have each come over a second late, for 6 s in all, counts as unable too, until one is prompt again.
Repair then makes the third copy as soon as it can.
A node that loses packets, or answers pings 0.15 s later than others, is *ailing*: within a few seconds it becomes the last choice for writes and reads, until its pings are prompt again. While other nodes are slow too, that is taken for load.
One whose copies came last by 20 ms three times in a row, as on a slow disk, gets only its own segments for the next 5 s.

Writes of up to 256 KiB that reach a coordinator together, for one collection, share a batch and a commit. Each is still accepted or refused by itself.

If sealing falls three epochs behind, a write waits up to
3 s, and an import's part 30 s, and is then refused with status 429, which the client retries. An import's backlog holds up only the collection's imports.

#### The tail

A small epoch that touches more than eight tablets is sealed into one file for all of them, in the collection's *tail*. It may have 64 KiB for each tablet, up to 32 MiB and 100,000 rows.
The other nodes only look up the older versions of its IDs, which keeps the counts and the digest exact. Imports and purges never go there.

A task reads its range of the tail from that file's holders, in blocks of about 100 KB, which its node keeps for 10 s for the neighbouring partitions. The steward hands the rows to their tablets once the tail has 128 KiB for each tablet, 256 MiB or eight files,
has outdated 32,768 rows, or has not grown for a minute.

#### Writing once

| The write has | A retry |
|---|---|
| `request_id` and `ticket` (the client sends both) | takes effect once. After the request window (`--request-ttl`, an hour), or a restore, it is refused. After a restore the client sends it anew by itself, unless a copy got no answer |
| `request_id` alone | takes effect once within the window, and is a new write after it. A restore starts the window again for the writes that its backup has. A backup by 0.3.0 or earlier does not say which those are, so for one window such a write to a restored collection gets 412: add a ticket |
| `import_id` and `part` | takes effect once while the import is unfinished, and is refused after that, or if its rows differ. A `request_id` beside them names the rows, in place of the body's bytes |
| none of these | is a new write |

A ticket is a reading of the cluster's own clock, which comes with every reply about a collection. No machine's time of
day is involved. Where two parts of one import hold the same ID, the higher part wins, whichever arrives first.

#### Imports

An import's *turn* is the next number of its collection. Each insert or delete is stored with the last turn that had been taken, and so outranks those imports.
While an import is unfinished, a delete of an absent ID leaves a tombstone, and merges keep it.

Parts are written and sealed like any batch, but into the import's *stage*: a hidden collection with the same placement.
If a second full epoch is waiting, each tablet builds its segment of that as soon as it has built the first one's. The epochs are published in order, and both together stay within the bounds on disk room.
To commit, each tablet compares the staged keys with its own, and copies the versions that outrank the import into a small *patch* segment.
One transaction then lists the staged segments and the patches as the collection's next epochs. Staged files are not rewritten: their records say what to add to their epochs.
The same transaction adds the attributes and the known files, and ends the transfer.

### Snapshots

A snapshot is a name for an epoch. Every stored version of a row carries the epoch that wrote it, so all snapshots read
the same segments, and one more snapshot costs one small manifest.

What all jobs on a snapshot share, its *frame*, follows from the rows with the lowest hashes in some of its partitions. Snapshots that agree in those share one
frame, which up to 16 machines make once. Creating a named snapshot waits for it, unless the snapshot has over 50 million rows. A collection keeps the frame that was last used, and others for a minute, or while they take under 1% of its
size. A job on an older snapshot makes its frame again, and the trace counts that under `snapshot`.

- A name is never used again in its collection. A snapshot cannot be deleted, nor its collection dropped, while a job runs on it.
- A job that names no snapshot takes an automatic one, `auto-<collection>-<epoch>`, followed after a restore by some digits of its digest. If nothing was written since the last,
  it is the same one. It expires once `--snapshot-ttl` (7 days) has passed since it was last taken, and no result names it.
- Deleting a snapshot takes its name away at once, so no new job can use it. Its rows stay, for their assignments, until the
  last result that names it is gone. Dropping the collection takes them too.
- While an import is unfinished a new named snapshot is refused, unless it is asked for as partial. No snapshot holds any of its rows.
- A snapshot's digest covers its rows, schema, partition count and placement key. It is the same however the rows were
  loaded, on any cluster and with `select --from`. It rests on a 64-bit sum of row checksums: no proof against forgery.

#### Reading a partition

A node verifies every byte that it hands to a task. It verifies vectors once, as it copies them out of their segments: by the digests of their pages or, if few rows are wanted, by those rows' checksums.
It keeps the copy of a whole partition for later jobs, in up to a fifth of the box's `--memory`. That goes as an index does, and also when cores are idle for lack of memory.
Without room for it, a job with a small k reads a large partition a block at a time. For other jobs a partition that is one whole segment is not copied, and its pages are verified before and after the task.
A node reads little else from its disk, and fetches only the ranges that it lacks from the other holders. If none has a sound copy, the job waits and is then refused.

When a filter reads a partition for the second time, its node makes an *index* of it. That holds the keys and the columns that jobs have used, merged from all large segments, and a hash of each vector.
Later filters test the index, and read only the vectors that pass. An index never changes an answer.
At 2 billion rows of 768 numbers, a narrow filter's first job took 914 CPU seconds, the second 1,772 and the third 199.

- It is only in memory, and takes about 30 bytes for each row, plus the columns. All indexes of a box may take 6% of its `--memory`. Once that is full, other partitions are read without one.
- It goes when one of its segments is deleted, as by a purge or a merge, after ten minutes without use, and when a task needs its memory.
- Columns that take over about 230 bytes a row get no index. Compute-only nodes make none.

### Upkeep

One coordinator at a time is the *steward*. Inserts and snapshots do not depend on it. A steward that hears
fewer than half of the nodes moves and deletes nothing, and gives way to another coordinator, unless all the silent ones are on one machine of three or more.
While three machines answer, nodes that a steward has already given up after 60 s of silence are left out of that count. So repair goes on however many dead machines have not been removed.
It surveys the nodes' files every second in a small cluster, and about every 10 s from 800 nodes on, with one call to each machine.
A removed node or a new disk starts the next survey at once.

| Work | When | Limit |
|---|---|---|
| Repair | a node that answers lacks a copy; or it has been silent for 60 s, under any stewards, or was removed. Files with the fewest copies go first, and a last copy in reach gets a second at once | 25 MB/s for each core of a box, up to 100 |
| Rebalancing | nodes are added, drained or given up, or a file lacks its fourth or fifth copy. Drains go first | the same. While there is anything to repair, 25 MB/s for each box and four files a second in all |
| Scrub (by each node) | all the time, with rests | 4 MB/s, or what one pass a day needs |
| Checking the copies' digests against the catalog | every 20 s | 256 files |
| Merging small segments | by the seal that writes the next one | segments up to 512 KiB |
| Merging large segments | four of a similar size; or, after 15 s without a seal, an eighth of the tablet. A merge of over 64 MiB that frees little waits for two minutes without a job or an import, for up to an hour | 40 MB/s a box. Past 256 MiB, 0.3 of a collection is rewritten whole in 45 s |
| Cutting shared files apart, joining tablets, emptying the tail | as above | as merging |
| Dropping old versions | an eighth of a tablet's versions may have become invisible to every snapshot, and no import has written a part for 20 s. Tombstones that outrank an unfinished import stay | as merging |
| Deleting files | 30 s after the catalog stopped listing them, plus 1 s for each 5,000 files in it, unless a backup needs them. A new steward carries that count on | |
| Compacting etcd's history | all but the last 30 s, plus 1 s for each 2,000 blobs, and what a coordinator is still reading | once in half of that addition |

A kind of work that fails stops no other, and `medoid status` names one that has failed for two minutes.
Repair and rebalancing run side by side, so neither waits for the other. Repair sends a copy straight to the home that its segment is about to get.
A change of members rewrites only the layouts of collections whose homes or copies move, and one write records both.
Repair waits 10 s for a copy, plus 1 s for each 25 MB. A node that takes longer is left to finish, and others are asked meanwhile.

No seal or merge takes a copy away. While too few machines or racks can take its output, the others keep the files that it replaced, as the collection's *fallback*.
Lost segments are made again from that. It counts against no quota, and goes once all of the collection's files have three copies.
It goes sooner only if repair cannot get that far, and two copies of each file are in reach: when it is all that keeps a full disk from taking its copies, or when a purge waits for it and no third machine has room, or keeps up with the writes.
A surplus copy is deleted only while three other machines show theirs. A copy that could not be read is checked again, and counts again if it is sound.

A node keeps 5% of its disk, at most 1 GiB, from new batches, and never less than three times its largest batch. So those it has can still be sealed. Deletes may use half of that reserve.
An epoch takes at most an eighth of the free room, and a seal that finds no room tries again with a quarter of its batches.
A merge or a cut starts only if its homes' disks have room for it, and one that only tidies leaves a third as much free as the rows take. Merges that free room go on, one at a time, while two nodes can hold their output.
Otherwise, the tablet's segments are rewritten one by one without their dead rows, which takes only the room for what is left of one. So tidying makes no segment larger than the reserve or an eighth of a disk's room, whichever is more.
Repair sends a file only to a node that has room for it beside the reserve, unless the file has a single copy.
Jobs' outputs on a disk leave as much free as they take, up to 4 GiB, and are dropped when files need that room. A job that finds no room waits for the older jobs, and is refused if it does not fit alone.
`medoid status` names missing copies, full disks and a lag in sealing. A collection that has lost a file which a seal needs takes no writes until that is accepted.
limits.md has the sizes of writes.

A deleted row leaves every later snapshot at once. Its bytes leave the disks when no snapshot holds it and its tablet's
oldest segment is next merged. To erase rows now, purge them.

#### Why a late request does no harm

The cluster's clock counts the seconds for which a steward has run. Two fences in etcd trail it.

- Each copy is *stamped* with the clock, and a transaction that lists it requires the **floor** to be at or below that
  stamp. The steward raises the floor, then reads the catalog, then deletes unlisted copies stamped below the floor. A
  commit that arrives later fails, and a delete that arrives later misses a copy that was ordered again.
  The floor waits for writes that are under way, but only 10 s for a node to read an import's part. A slower part is stamped again before its commit.
- Each write leaves a receipt under its ticket, and its transaction requires the **horizon** to be at or below that
  ticket. Receipts are deleted only below the horizon.
- One coordinator, the collection's **write leader**, sends all its writes to etcd, and remembers their IDs. It refuses a write if any of them has been written since
  what its sender had seen. A coordinator that cannot reach the write leader asks a third to take its place. If it reaches no other, it refuses the write with 503 until the leader has lost its lease, has exited, or has resigned. A leader resigns if it reaches no other machine's nodes, or if no user has called it for 10 s and no other coordinator can.
  A new leader stops the earlier one's commits, and all that it wrote counts as any ID.
- Every other change leaves its answer among the receipts. Each of its transactions requires that there is
  no answer yet, that the horizon has not passed it, and that the records which it means are no newer than it is.

A node's join names a revision too, and is sent again if the node's record, or any removal, is newer. Every call to a node names it, and any other hangs up.
A copy's holders are chosen after its stamp, so a node counts as drained once the floor has passed the start of its drain and no listed file needs it.

Every read that decides a seal, a snapshot or a delete goes through etcd's log, or names a revision that did.
A coordinator believes an answer of etcd, the outcome of a compare included, only when a second member gives the same.
Each transaction requires the catalog to be the one that its coordinator started on, and the writes of a request, a transfer or a `--save-as` require its token to be unrevoked. A transfer's also require that its team has lost no location since they were read.
File names start with the catalog's random ID, so a cluster that is started on an empty etcd deletes none of the old files
unless they are abandoned.

### Formats

Each file and record carries the earliest version that reads it rightly, and a release refuses a later version by name.
Subsets are those of **algorithm version 7**, which every result names.

| Release | Format | Records of that version | Files |
|---|---|---|---|
| 0.1.0 | 1 | all that are not below | version 1: all that are not below |
| 0.2.0 | 2 | kept jobs, snapshots with a wide schema, and the head, batches, snapshots and backups of a collection that has split | |
| 0.3.0 | 3 | the roll, a purge's mend of a backup, and the records that point to them | |
| 0.4.0 | 4 | the clock and the records that keep 0.3.0 out | version 2: a segment with tombstones or sparse attributes |
| 0.5.0 | 5 | batches, layouts with tablets and their heads, losses and the imports that they touch, generations, the records of the recovery location and of the window after a restore, a backup that names a recovery location or has a table that 0.4.0 lacks, and the clock and the records that keep 0.4.0 out | version 3: a batch that states its kind |
| 0.6.0 | 6 | an import with a plan, the marker of an abandoned import's files, the electorate, a snapshot that several teams took, a backup with such an import or snapshot, and the clock and the records that keep 0.5.0 out | |
| 0.7.0 | 7 | a staged import, a collection or a reserved name in which an import has taken a turn, a head that lists staged files, a bar on a column of IDs, a backup with any of these, and the clock and the records that keep 0.6.0 out | |

Each process states its release. Nothing of format 7 is written until every process that has not been removed states this release. The transaction that records this also
shuts the earlier releases out. A new cluster has passed that *gate* from its start. Releases before 0.6.0 are shut out as soon as a coordinator of this release has found them stopped.

The steward then migrates what earlier releases stored, once, and again after each restore. It abandons their unfinished imports, whose rows stay, and notes whose the segments of 0.3.0 are.

#### Files

A node keeps its copies in `files/<catalog>-<kind>-<random>.<stamp>`. Since 0.4.0 a segment has the start of its collection's uid after its kind. Each is written under a temporary name, synced,
renamed, and its folder synced. Beside that folder, `memos/` is a cache that may be deleted, `disk-id` tells the disk from an empty one that takes its place, and `generations.json` has the highest generation of each catalog that has been restored or abandoned. Release 0.4.0 wrote `successions.json` in its place, which is still read. Integers are little-endian and digests are XXH3-128.

| Bytes | Content |
|---|---|
| 6, 2, 8 | `medoid`, the format version, the number of sections |
| 32 for each section | its offset, its size, the digest of it and its padding |
| up to a multiple of 64 | zeros, then the digest of all before, which is the file's digest |
| the rest | the sections, each padded with zeros to a multiple of 64 |

Since 0.5.0 a segment or bulk batch of over 256 KiB ends in one more section, which 0.4.0 passes over. It has an XXH3-64, big-endian, of each 32 KiB of the earlier sections and their padding.

| Kind | Sections |
|---|---|
| `batch` | `$id`, `$hash`, `$vector` and attributes, sorted by hash. A small batch has an Arrow schema and a record batch, and a bulk one an Arrow stream. In version 1 a bulk one has the schema and a record batch for each partition. The schema's metadata `$kind` is `rows` or `delete`, and a delete has only `$id` and `$hash`. A batch of version 1 states no kind, and is a delete if it has no `$vector` |
| `segment` | two Arrow streams, sorted by hash, ID and epoch: the keys `$id`, `$hash`, `$epoch`, `$origin` (the turn from bit 40 on, and the part below it. An insert or delete has bits 60 and 61 both set. Release 0.6.0 set one of them, or bit 62, to rank its parts), `$deleted`, `$checksum` and, since 0.4.0, `$width` (about its bytes, for quotas); then `$vector` and attributes. In format 2 a column may reach only some rows: the second stream is then one row of lists, with the schema metadata `ragged`, and `$places NAME` has the rows of column NAME. A tombstone has only keys |
| `layout` | JSON: the segments, with their digests and holders, and whether they are shared or in the tail; each tablet's partitions with their live rows and checksums, its homes and its segments; and 32 bits of the hash of each row that a segment has outdated, in case it is lost. Before format 5 it lists partitions, each with its homes, rows and segments |
| `prints` | 32 bits of the hash of each ID in a large batch, until that is sealed; the same of the rows that a segment has outdated, if the layout lacks them; or the spare of a large layout |
| `bar` | 16 bytes for each ID of a purge, by which unfinished imports leave it out |
| `manifest` | JSON: each partition's live rows at one epoch, and the epoch that last changed its tablet |
| `blob` | a job's input, result or reason for refusal, or a frame; a backup's *hold*, which is JSON of its collections, their epochs, unfinished purges and files' names; or an Arrow stream of an unfinished purge's IDs, with its first record |
| `roll` | JSON: the nodes, the revoked tokens, the locations, the kept backups with their holds and mends, the unfinished purges, the `erased-by/` marks, the abandoned catalogs and the gaps of earlier restores that the catalog had at one moment. The one on the nodes only names the recovery location, unless a cluster of 0.6.0 or earlier had none. The latest is `rolls/<clock>-<revision>` in the catalog's folder there, and `files/` has a copy of each hold, mend and list of IDs that it names. These have the same container as on the nodes. A restore begins with a roll that only names the empty catalog, whose name its files bear |
| `mend<digest>` | JSON: for the backup and collection that the digest stands for, the files that purges have replaced, and the rows that each epoch has lost |

#### Records in etcd

Keys are under `/medoid/`. A value is `{"format": VERSION, "record": ...}`; most types are in `src/medoid/catalog/data.py`.
Each table declares whether a backup saves it, a restore rebuilds it, or it is dropped.

| Key | Record |
|---|---|
| `collections/<name>` | owner, schema, first partition count, `split_at`, placement key, the last turn, and a uid that is never reused. An import's stage has such a record too |
| `reserved-names/` | the uid and the last turn of a collection that does not exist yet, once an import into it has taken a turn |
| `heads/<uid>` | the last epoch, the last batch in it, the number of splits, the layout file, and checksums of up to 1,024 runs of partitions and of 32 earlier epochs, in case that is lost |
| `spare-layouts/<uid>/` | the digest of the layout and, if it is small, its content, in case it is lost |
| `batches/<uid>/<file>` | a write that waits to be sealed |
| `batch-contents/<uid>/<file>` | that write's size, and fingerprints of its IDs or the file with them, in case it is lost |
| `blocked/`, `accepted-losses/`, `rows-gone/` | why a collection takes no writes; what was last given up; since when receipts prove that a write is there |
| `receipts/`, `untimed-receipts/`, `parts/` | writes that have taken effect, and the answers to other requests |
| `arbiters/`, `last-writes/` | which coordinator tells a collection's late writes from new ones; when the last was committed |
| `snapshots/<uid>/<name>`, `retired-snapshots/`, `pins/`, `last-jobs/` | snapshots, names that are used up, and the jobs on each |
| `jobs/`, `running/`, `drivers/`, `results/`, `history/`, `teams/`, `kept/`, `deleted-jobs/` | jobs, their coordinators and their indexes |
| `tokens/`, `rights-changed`, `nodes/`, `known-coordinators/` | tokens; when one was last revoked, or a location changed; and the cluster's members |
| `imports/<uid>/<id>`, `finished-imports/`, `import-ends/`, `bars/`, `id-claims/` | imports, the purges that bind them, and digests and row counts of the files that `--id-from-path` made IDs from |
| `left-imports/`, `repeated-parts/` | the imports of earlier releases that an upgrade has abandoned, for a week; the parts that an import of 0.6.0 wrote again |
| `locations/`, `revoked-locations/`, `former-locations/`, `unrestored-locations/`, `transfers/`, `running-transfers/`, `transfer-drivers/`, `known-files/` | locations and transfers, and digests of the files that imports have brought |
| `purges/<uid>/<id>`, `finished-purges/`, `erased-by/`, `unheld/` | purges; for a uid and for `@team/name`, less each namesake that follows as `!uid`, when one last erased (and for a uid's first three digits, which 0.3.0 reads); and the backups that a purge by 0.2.0 gave up |
| `old-segments/<uid>` | a collection's segments from 0.3.0 or earlier, whose names do not tell whose they are |
| `schemas/<uid>/<digest>` | a wide schema, which snapshots name by its digest |
| `usage/<day>/<process>` | what each team used through one coordinator on that day |
| `ledger`, `tallies/`, `admitted/`, `last-admitted/` | what each team keeps, for quotas |
| `blobs/<name>` | the file of a blob, manifest, roll, mend, spare layout or list of outdated rows |
| `dropped-collections/`, `used-names/` | requests that must not create their collection again; names that were ever dropped, in 65,536 buckets |
| `restore`, `restore-gaps`, `purge-again/`, `missed-purges/` | how far a restore has got; the times in which a restore may have missed a roll; collections that may have purged rows (the last as 0.4.0 noted them) |
| `backups`, `published-roll`, `abandoned-catalogs/` | which backups the nodes keep files for; the latest roll in the recovery location; lost catalogs whose files may go |
| `generations/`, `taken-over/` | the generation of each name that this catalog has restored or abandoned; and what 0.4.0 recorded in its place |
| `recovery/`, `recovery-faults/`, `automatic-backups/` | the mark of its folder in the recovery location; the coordinators that do not find it; when the last automatic backup was made |
| `witness/`, `reading/`, `timeline` | the catalog's identity, and the branch that the last compare took; the revisions that are being read; the revision at past times of the clock |
| `least-release`, `migrated` | the earliest release that may join; the release and catalog of the last migration |
| `clock`, `fences/`, `marks/`, `chosen-steward`, `sealers/` | the clock and its fences, and who is doing what |
| `unlisted`, `failing-duties/` | for the next steward: since when files have been unlisted, and since when a kind of work has failed |
| `steward`, and `drivers/` with no job | these two keep the coordinators of earlier releases from any duty |

#### Later releases

`tests/golden/` holds data in each format, and `make test` holds every release to it.

| There | Holds | A later release must |
|---|---|---|
| `format-1/` | four nodes' files, etcd's raw keys and values, and a backup, from a cluster that was killed with writes unsealed | open it whole, and never rewrite it |
| `format-2-kept/` | the same of a kept job with a long filter and a wide schema, and a purge that has just begun (`python -m tests.golden.kept`) | the same |
| `format-2-split/` | the same of a collection whose partitions still share files (`python -m tests.golden.split`) | the same |
| `format-3-purged/` | the same of a backup and a kept result from which a purge has taken a row (`python -m tests.golden.purged`) | the same |
| `format-4-sparse/` | the same of segments in file format 2, with tombstones and a sparse attribute, and of a catalog that has been restored (`python -m tests.golden.sparse`) | the same |
| `format-4-succeeded/` | the same of successions, of segments with `$width`, and of a backup's receipts and used names (`python -m tests.golden.succeeded`) | the same |
| `format-5-tablets/` | the same, on ten nodes, of tablets and a tail, annotations, verdicts, transfers and the recovery location (`python -m tests.golden.tablets`) | the same |
| `format-6-unfinished/` | the same, by release 0.6.0 itself, of unfinished imports with rows, known files, an annotation and saved verdicts (`python -m tests.golden.unfinished`) | the same |
| `algorithm-7.jsonl`, and the record of `curated.py` | the subsets of jobs with fixed seeds, on every route | give the same ones, or raise the algorithm version |

- **To change what is stored** in a way that this release would misread, raise `RELEASE` in `protocol/release.py`, `FORMAT` in `catalog/records.py` and, if
  files change, `FORMAT` in `storage/container.py`. Write it only once `upgrade.is_finished(context, to=N)` for that release N, delete that gate one release later, and keep reading every earlier version. Run `python -m tests.golden.write data`, and add the
  new folder to `test_stored_data.py` beside the old one.
- **To change any task's output**, raise `ALGORITHM_VERSION` in `jobs/plan.py` and run
  `python -m tests.golden.write subsets` and `python -m tests.golden.curated`. Finished jobs keep their results, and no new job reuses them.

### Figures of 0.3.0 and earlier

`python -m bench.storage speed --nodes 100 --partitions 1000 --points 8000000 --writers 12`, three runs on one otherwise
idle 32-core AMD EPYC machine whose one disk takes every copy:

| | Range over the runs |
|---|---|
| Insert of 20 rows | median 15 to 16 ms, p99 33 to 41 ms |
| The same while snapshots are taken | median 16 to 17 ms, p99 44 to 57 ms |
| Fresh snapshot, inserts running | median 0.66 to 0.69 s, worst 1.01 s |
| Fresh snapshot, nothing changed | median 17 to 23 ms |
| 2 GB from Python to a sealed snapshot | 120 to 164 MB/s |
| Memory of a node afterwards | median 23 to 41 MB, most 157 MB |

`python -m bench.week snapshots --nodes 4 --count 60` names a snapshot after each new row, in 400,000 x 768 float16. Each kept 0.10 MB on
the nodes, every copy counted, and took a median 0.28 s.

`python -m bench.week records` stores 168,000 jobs, each with its own snapshot, on 8 nodes. Both are single runs on an AMD EPYC machine that
other work held at a load of 70 or more, so an idle one is faster. Submits, inserts, `snapshot list` and the backup ran on 6 cores, and the rest on 16.

| | With the records | An empty cluster, in turns |
|---|---|---|
| Submit on a fresh snapshot: median, worst of 41 | 0.18 s, 0.58 s | 0.15 s, 0.34 s |
| Insert of one row: the same | 23 ms, 58 ms | 20 ms, 55 ms |
| `jobs list`; `status` | 0.1 s; 3.3 s | |
| `snapshot list`; a delete that names snapshots | 10.6 s; 7.1 s | |
| Backup, of 95 MB; restore | 19 s; 97 s | |
| Expiry of all at once | 206 s | |
| etcd's file; the largest coordinator | 496 MB; 1.6 GB | |

`python -m bench.storage growth --writers 3 --cycles 2500` repeats an insert, a snapshot and a job on 4 nodes, keeping snapshots and
jobs for 60 s. Files and the catalog level off. One run on a busy AMD EPYC:

| Cycles | Files on all nodes | etcd | Live snapshots | Median job |
|---|---|---|---|---|
| 500 | 3,939 | 3.2 MB | 188 | 0.87 s |
| 1,500 | 3,351 | 3.2 MB | 166 | 0.97 s |
| 2,500 | 3,224 | 3.2 MB | 158 | 1.03 s |

The measurements on this page are of release 0.3.0 or earlier.

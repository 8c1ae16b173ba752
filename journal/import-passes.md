# An import's passes over its bytes, and its idle time

*The overlap and the three kept changes to the passes were shelved, and have since landed. The last section has the new figures.*

## The problem

52 machines of two cores imported 5.1 GB each, at 768 dimensions, in 309 s. A machine was busy for 444 CPU s. Its nodes took 197 of those, or 38 a GB where the aim is 20, and the network's tunnel took the rest.
The machines were idle for a quarter of the time, and [the 496](two-billion-rows.md) for nearly two fifths of their seals' time. Their meters showed why: for 3 to 5 s around the end of each epoch, the median machine did next to nothing.
An epoch waited for its slowest tablet, then for its commit, and the next began with only its relays at work.

## Overlapping the epochs

| Option | Why not, or why |
|---|---|
| Larger epochs | A seal holds six times its bytes, and the machines already used 3.1 GB |
| Gather the next lots early | The tablets would still wait for the slowest |
| Several epochs in one commit | All of them are on the disks twice until then |
| **A tablet builds its next segment as soon as it has built the last** | Chosen. Two epochs are under way at most, and they are published in order |

Only the last was built. The second epoch lists the first's unpublished segments, for their keys. So it is thrown away unless this same sealer publishes the first, with no split.
It folds nothing, and none is begun while the collection has an unfinished purge. It must be a full one, and both together must stay within 0.3 of the collection, so imports of under seven epochs gain nothing.

Three smaller changes came with it. Parts get their room back as each epoch ends, 5,000 may be unsealed and not 4,000, and 2,048 tablets are built at once and not 1,024. They were not timed apart.

`python -m bench.importing_wide --nodes 992 --cores 2 --dim 768 --points 1600000000 --partitions 8000 --disk 11` took 195 s before and 155 s after, in one run each.
The coordinators and etcd shared four busy cores, and stand-ins move no bytes, so only real machines can give the gain.

Six real nodes then imported 720,000 rows in epochs of eight batches and two hops, beside inserts and partial snapshots, while nodes or a coordinator were killed or paused. In two runs, each with 30 overlapped epochs, every row was right.
An earlier attempt ran three such clusters at once on four cores. None ended in its 200 s, and an insert and a snapshot went unanswered for 60 s. We take that for overload, but their logs were lost.

### On real machines

The same import then took 527 s on 52 other machines, which had only AVX2 and were 1.5 to 2.5 times slower. So it shows that the overlap works there, and not what it gains. Late in it an epoch took 21 to 28 s, and one ended every 8 to 15.

One machine was about three times slower still. It was fully busy from start to end, while the median one used 0.9 to 1.7 of its two cores. The last large epoch ended after about 420 s.
For 100 s more that machine alone worked, sending 20 MB/s, most likely on the rest of its own files.
A file stays with its node for as long as that answers. Another could take over only by reading it from its start, here from the same slow machine's web server. Parts that start at a row group would allow it, and were not built.

## The passes

Each imported byte crosses the network six times: two copies of its batch, two hops, and two copies of its segment. So it is encrypted six times and decrypted six times. It is written and synced six times, and hashed about twenty times.

CPU seconds a GB at 768 dimensions, from `perf` on four nodes that were made to use two hops and parts of 119 MiB, with 1.45 GB of Parquet from a web server, on a busy box:

| | Before | The least, for this design |
|---|---|---|
| AES-GCM, which OpenSSL 3.0 does at 2.3 GB/s here | 5.9 | 5.2 |
| The kernel, on the event loops | 5.1 | 3.3 |
| Copies and Python on the event loops | 10.4 | 0 |
| Reading and sorting the parts, of which starting the process is about 1.3 | 11.6 | 4: Arrow needs 3 to decode the Parquet |
| Sealing, verifying and writing | 10.0 | about 5 |
| In all | 43 | about 17.5 |

At 64 dimensions the sum was 54. The profile is flat, and 20 would need nearly every avoidable copy gone, most of which are inside `ssl`, uvloop and aiohttp. **The aim is missed.**

| Tried | By itself |
|---|---|
| Write an arriving file's chunks with one call for each 4 MiB, without joining them | A copy's crossing fell from 3.4 to 3.6 CPU s a GB to 2.6 to 2.9 |
| That, with large tables encoded into a buffer of their exact size, and a relay's columns sent as they are | The import: 42.2, 43.3, 42.1 before, and 39.0, 39.0, 39.4 after, in turn. A node's peak memory rose from 1.0 to 1.1 GB. Kept |
| A node reads the batches that it holds from its own disk | On four nodes with one hop: 31.9, 35.4, 35.8 before, and 31.0, 32.9, 33.4 after, in turn. Kept, though the gain falls with the number of nodes |
| Fixed high thresholds for glibc's `mmap` and trimming | A pull alone fell from 3.4 to 2.8 to 3.1, but the import took 44.5 against 41.6, in one run. Not kept |
| Never giving pages back; huge pages for the heap | 41.2, with 0.4 GB more for each node; 40.1. One run each. Not kept |
| Slices of 128 KiB; smaller read buffers | Nothing beyond the noise |
| Reading TLS records into 16 KiB and not 256 | 0.1 to 0.4 off a pull, through a private attribute of `ssl`. Not kept |
| Parquet in batches of 4 MB and not 16 | Decoding alone fell from 4.3 to 3.7. Not built, since the batches' size is part of an import's fingerprint |

Our first comparison showed a gain of 1.5 between two copies of the same code: an editable install takes no notice of `PYTHONPATH`.

## What is left

On real machines a crossing costs about 13% of the import, most of it in the tunnel. So the next large gain is still parts that have one copy and are read again if it is lost, which saves two crossings and three synced writes.
Such parts must stay out of the catalog until they are sealed, and then purges, abandoned imports and the count of replaced rows each need a second path. It was not built.
On 50 to 100 nodes with large parts one hop is probably cheaper than two. That was not measured.

## With staged imports

Only a stage's epochs overlap now. A stage has no readers and no purge's delete, so one step keeps the lock for the whole chain, and no epoch is handed from step to step. Those who wait look at the head twice a second.
No further epoch is begun while the collection has an unfinished purge, which needs that lock.

On an idle 32-core AMD EPYC, three runs each in turns. The second column has the overlap, the passes and [earlier seals](clients-at-full-rate.md). Each line is moved mostly by one of them.

| | Before | After |
|---|---|---|
| `bench.importing_wide`, 200M x 768 on 128 stand-ins at `--speed 2`, seconds (the overlap) | 66.5, 62.4, 61.2 | 52.9, 56.3, 55.8 |
| `bench.importing`, 2 GB by four clients on 12 nodes, 16 partitions: the nodes' CPU s a GB (the passes) | 52.3, 32.5, 32.2 | 29.2, 30.8, 31.7 |
| its seconds | 14.1, 11.9, 12.7 | 11.2, 11.4, 12.7 |
| the same into 10,000 partitions, seconds (earlier seals) | 16.3, 13.8, 12.3 | 11.5, 12.0, 13.1 |

The host withheld CPUs in the first run. Without it, only the overlap's gain and the 2 to 10% of CPU time lie outside the runs' range. Four clients still commit one by one.
The searched histories never overlap epochs, since their imports have three parts at most. `tests/data/test_overlapping_epochs.py` kills a node or a coordinator, or purges, while they do.

# A week's snapshots and jobs

## What a snapshot costs

Each named snapshot kept 12 MB at 768 dimensions: three copies of its frame. The frame follows from the 21,824 rows with the lowest hashes, so in 400,000 rows
one new row changes it one time in eighteen.

| Option | |
|---|---|
| Store equal bytes once | still makes every frame, and keeps 0.65 MB a snapshot on average; 2.6 MB at 100,000 rows |
| Name it by the checksums of the lowest rows, read from the keys | cheapest, but the cluster must then know how many rows a frame uses, and is silently wrong if the algorithm draws more |
| **Name it by a digest of what the frame job draws, and treat frames as a cache** | chosen |

The digest comes from the frame job's own first stage, so it follows the algorithm. Since a frame can be made again, a changed one replaces the last, and the lasting
cost does not depend on luck or on the collection's size. (The first row's figures are worked out, not measured.) [storage.md](storage.md#figures-of-030-and-earlier) has the measured ones.

## 168,000 of each

The benchmark copies one real job's records and files. What it showed, on a shared machine at a load of 50 to 100:

| Found | Cause | Now |
|---|---|---|
| The steward's rounds failed with "etcd cannot be reached" | The mirror asked for a range filtered by revision. etcd reads all 336,000 values for that, the 1 s timeout passed, and the request went to each member in turn | It replays etcd's history with a watch, and checks the number of keys |
| Any deletion meant a whole scan, or a mirror with stale entries | A range does not show deletions | The history does, so mirrors are exact |
| `status` timed out, and called the cluster unhealthy | Each coordinator counted every result's copies itself | Past 20,000 blobs it takes the steward's count of them. Rows are still checked afresh |
| `snapshot_info` took 9 to 18 s | It listed them all | It asks for one |
| Expiry and restore wrote one record at a time | | 64 to a transaction |
| A backup must be made within the time for which replaced files stay | Reading the records took most of that | That time, and etcd's history, grow with the catalog |

The steward also spends about a third of a core on passes over all the records.

## Stalls of a second

We blamed nodes that listed their files under a lock, and then Python's collector. Neither was it: no collection took 0.2 s. A loop of plain reads from
etcd, beside the inserts, stalled for 1.07 s at the same moments, which is the client's time-out. So we timed writes to one member while asking it for other things.

| Asked of the member | Slowest write meanwhile |
|---|---|
| nothing | 0.02 s |
| a compaction, which takes 19 s | 0.05 and 0.13 s; once 1.4 s, probably an audit |
| a mirror's count of 336,000 keys | 0.17 to 0.32 s |
| **the hash for a keeper's audit** | 1.3 to 1.9 s |

etcd holds its index's read lock while it lists the revisions to hash (`treeIndex.Keep`), and each member was hashed four times in about 90 s.

| Option | |
|---|---|
| Audit less often | The stall stays, and damage is served for longer. |
| Compare pages of keys in place of etcd's hash | Rewrites a safety check, and misses the history. Not built. |
| Send a slow request to a second member after 0.1 s | Doubles etcd's load just when it is slow. Not built. |
| **The keeper gives notice, and the coordinators call another member** | Chosen. Only that member stalls, and the log goes on. A notice is only a hint, so losing one costs the old second. |

Mirrors now count 10,000 keys at a time. The slowest insert of several hundred fell from 1.10 s to 0.20, but the slowest submit only from 2.9 s to 1.3.

Those were all on the steward's coordinator, in a seal, during a pass over the records. Shorter turns for the pass changed nothing. The seal cuts its rows in a
thread, and a loop that never idles gives up the GIL so briefly that the thread misses it each time. In a small test 2 ms of Arrow calls took up to 2.2 s.
A pass now sleeps for 0.1 ms every 2 ms, and the slowest of 60 submits took 0.55 s. What is left over an empty cluster is that coordinator's busy core.

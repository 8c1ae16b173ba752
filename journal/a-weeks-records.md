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
cost does not depend on luck or on the collection's size. (The first row's figures are worked out, not measured.) [storage.md](../docs/storage.md#measured) has the measured ones.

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

A wrong guess: the stalls of 1 s in inserts and submits were put down to nodes that listed 126,000 files under their lock. The lock is no longer held, and the slowest
of 25 still takes 1 s. The cause is open. The steward also spends about a third of a core on passes over all the records.

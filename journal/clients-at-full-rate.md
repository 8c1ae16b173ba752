# What held imports by clients at 150 MB/s

*Earlier seals and the hashing off the event loop have since landed: [import-passes.md](import-passes.md#with-staged-imports) has their figures. The rest is still [shelved](shelved-work.md).*

Eight clients imported through three coordinators into 10,000 partitions at 144 to 157 MB/s, on a quiet box and a tmpfs. The aim was 500, and it is still missed.

## The cause

We suspected the importer's window, the seal's back-pressure and the number of partitions. `python -m bench.importing --timeline` showed something else.
These are 2.1 GB on 24 nodes and 32 threads of an AMD Zen 3, in the best of three runs (129, 182 and 132 MB/s):

| seconds | what happens | busy cores of the nodes | of the coordinators |
|---|---|---|---|
| 0 to 1 | the importers start, and check their IDs | 1 | 0.6 |
| 1 to 4 | every part becomes durable, at about 650 MB/s | 8 to 10 | 3.0 |
| 5 to 10 | three or four epochs are sealed, one after another | 8 to 17 | 0.3 |
| 10 to 11.5 | the snapshot | | |

So the steps took turns. A seal was due after five seconds or 2 GB, but an epoch may hold only 0.3 of its collection. A short import therefore ended before its first seal began, and then needed a chain of them.

## The roofline

On 5 GB, a GB costs 46 CPU seconds on the nodes, 7.1 in the importers, 5.2 on the coordinators and 3.6 in etcd. Those 62 fill 32 threads at 515 MB/s, so that box could meet the aim only if no thread were ever idle.
Where the nodes have machines of their own, the three coordinators' event loops are the bound, at 580 MB/s. That is calculated, and was not run on many machines.

A node's profile is flat: 31% kernel, 17% encryption, 16% copies and 14% Python. Each byte crosses TLS seven times and is written six times.

## What was changed

| change | by itself |
|---|---|
| A seal is due once half of what an epoch may hold is waiting, from 128 MiB on. A large collection keeps its large epochs | not timed apart |
| Large batches go to any triple on up to 33 nodes. Eleven that were drawn by a hash overlapped, and could leave nodes idle | not timed apart |
| The check for repeated IDs first sorts their hashes, and stops if none repeats | spares most of 0.23 s for each million IDs, before the first part |
| A large body is hashed off the event loop | that was 4% of a coordinator's samples |

With the first three, 5 GB ran at 261, 274 and 194 MB/s to a ready snapshot, against 178, 222 and 222, in turn. Other commits lay between the two, and the host withheld CPUs in the slowest runs.
In the best run the parts were durable after 11 s, with the coordinators full. Then came 7 s of seals on 15 to 20 cores, and 1.9 s for the snapshot.
Epochs have since been made to overlap, which these figures do not include.

## What did not help, or was not built

| option | outcome |
|---|---|
| `aiofastnet` in place of uvloop's TLS | The nodes took 37.1 and 41.9 CPU s for 1 GB, against 38.2 and 38.7. For the servers' side alone, 38.3 and 37.5. Not kept |
| Having the importer's allocator keep freed pages | A third fewer page faults, and 3.91 CPU s against 3.95 (one run). Not kept |
| Always sealing back to back | A large collection would get several times the segments. Not built |
| Sending each part's rows straight to their tablets' homes, which seal them where they lie | Five crossings in place of seven, and the next design to try. A batch would no longer be one file, which repair, losses and backups rely on |

## One ordinary file, beside 0.4.0

`python -m bench.one_import`, with three nodes on four cores of a busy Xeon, and rows of 64 values. These are the median seconds of three runs, each in turn with 0.4.0's, and the digests were equal.

| file | 0.4.0 | before | 0.4.0 again | now |
|---|---|---|---|---|
| Parquet, 1,000 rows | 1.13 | 1.24 | 1.01 | 1.05 |
| `.npy`, 1,000 | 1.06 | 1.30 | 0.95 | 0.97 |
| CSV, 1,000 | 1.07 | 1.40 | 1.02 | 1.04 |
| JSON Lines, 1,000 | 0.97 | 1.22 | 0.94 | 1.00 |
| Parquet, 200,000 | 1.86 | 2.22 | 1.81 | 1.87 |
| `.npy`, 200,000 | 1.41 | 1.73 | 1.56 | 1.62 |
| CSV, 200,000 | 6.81 | 9.43 | 6.94 | 5.70 |
| JSON Lines, 200,000 | 7.27 | 10.13 | 7.38 | 7.01 |

- The check for repeated IDs parsed text a third time. The first pass now keeps the columns that are named like IDs, while Arrow holds under 512 MiB. That saves 2 s on either large text.
- CSV's quotes were checked row by row. Checking a whole block, and going by rows only if that fails, takes 0.16 s a pass in place of 0.93. Finding the quoted columns took up to a second for each file, and now looks only at the rows' distinct shapes.
- The client had grown by many modules. Loading them with the garbage collector off takes a command's start from 0.75 to 0.60 CPU s, which is 0.4.0's.
- Turning off Arrow's `newlines_in_values` gained nothing.

About 0.04 s remain. They are two more requests: one for the team's locations, and one that notes the files for `--skip-known`.

Many tiny files are slow in both releases: 300 of 200 rows each take 7 to 8 s, since each is a part. Joining them would change what a stopped import has written, and was not built.
Eight threads also read them more slowly than one (2.7 s against 1.7), but a network's filesystem needs the threads, and looks local.

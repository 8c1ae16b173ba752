# Limits under a burst, pages from etcd, and which versions to accept

## A limit needs a compare

At 8bbf326 every limit had a test, and every test sent its requests one after another. Sent at once to three coordinators
(`tests/operations/test_at_once.py`):

| Limit | Allowed | Let in at 8bbf326 | Now |
|---|---|---|---|
| a team's unfinished jobs | 100 | 400 of 400 | 100 |
| drains, each of one machine out of four | 1 | 4 of 4 | 1 |
| collections in a small quota | 20 | 60 of 60 | at most 20 |
| unfinished imports | 100 | 100 of 120 | the same: beginning one already compared the collection's record |

**Jobs.** etcd cannot compare a count. Only the first of these was built.

| Option | |
|---|---|
| **Read `running/`, then commit only if nothing under it is newer** | chosen. It stores nothing new, and sees the jobs that 0.2.0 accepts during an upgrade. A coordinator takes its submissions in turn, so only coordinators race |
| A key for each of a team's 100 places | little contention, but 0.2.0 would end a job without freeing its place |
| A counter | the same, and it can drift from the truth |

**Purges** commit inside a write's transaction, where a failed compare would mean storing the batch again. So each first claims a place under a
lease of its own, and counts the claims in the same step.

**Quotas.** Each coordinator added what it had let in to the steward's count, and knew nothing of the others. The docs called that
a limit of the design. A compare for each write would add two calls to every small insert. So a coordinator publishes its
uncounted bytes with its refresh each second, and at once when a request takes the unpublished part past 1/64 of the quota.
That needs no compare: writing one's own claim and reading the others' are one transaction, so of two racers the later sees
the earlier. The exchange runs outside the request's fence, since a retry that already has a receipt must not be stopped by it.
Three coordinators could still pass a quota by 1/32, so now they share one 1/64, which is kept back. And a reservation lasts until its request ends, or a count could miss a slow write.

Left soft: the three epochs of unsealed writes and the rate of recorded answers. Both only push back, and what passes them is paid for by waiting.

## Pages

etcd limits a range by keys, never by bytes, and up to 3.4.16 its JSON gateway refuses a reply over 4 MiB. Debian's 3.4.23 does not,
and it was the only one that met wide records in a test.

| Option | |
|---|---|
| Refuse etcd before 3.4.17 | conda-forge has nothing later, and a page could still be 5,000 x 64 KB |
| A page small enough for the widest record | a record may have 1.5 MB, so that is two keys |
| **Learn each table's page from its bytes, and ask again for an eighth after a refusal** | chosen. The client also refuses a long reply itself, so the tests meet the limit on any etcd |

On 3.4.16, 250 collections of 200 long attributes now list in 1 s and back up. Listing 2,000 plain ones took 11 to 15 s on a busy
box, with one call for each head, and takes 0.2 to 0.3 s.

## Malformed HTTP

The fuzzer drew from the OpenAPI description, so it never sent a header that the description lacks, never called a node, and never read
a log. Bytes that are not UTF-8 reach a handler as lone surrogates, and fail wherever they are next encoded: in an etcd key, and in aiohttp's
own refusals of `Expect` and of a WebSocket handshake. `Expect` is answered before any middleware runs.
Refusing every such header would have shut out a client behind a proxy that adds one in Latin-1. So they are made text as the request is built.
Paths and queries had no such fault.

## Floors

On its own declared floors, 8bbf326 fails 10 of the 637 tests that were tried there (rows, jobs, storage, readers and one file of planted instances).

| Option | Cost |
|---|---|
| Mend those, and run the suite on the floors too | a second run of CI, for versions that no one develops on |
| Pin the tests to the floors | the newest versions, which most users get, would hardly be run |
| **Raise each floor to its pin** | chosen, with a test that keeps them equal. A project on older packages needs a separate environment |

etcd is different, since users take what their system has. Its floor stays, and CI runs the catalog's client on it in 15 s.

## Sanitizers

ThreadSanitizer found two races at 8bbf326: a prefetch in `lazy.cpp` that reads ahead into another thread's chunk, and the one in `swaps.cpp`
that changed subsets. No test of that time reached the second, nor did 200,000 rows of the data that shows it at 600,000. It was caught by
recording that job's calls and replaying them. A sanitizer finds only what the data reaches. AddressSanitizer and UBSan found nothing.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Every limit of a request

A request past a limit is refused with a message that names it, and nothing of it is stored. An import, or an
insert of over 16 MB, is several requests.

| What | At most | Past it |
|---|---|---|
| k | 200,000 | 413, exit 2 |
| Values of a column for `--balance` or `--stratify` | 100,000 | 413, exit 2 |
| Rows that pass `--avoid`, times the dimension | 2^28: 4M rows of 64, or 349,000 of 768 | 413, exit 2 |
| Rows of an outside set, times the dimension | the same | 413, exit 2 |
| IDs of the representatives that have gone before one `dedup --update` | 256 MiB: 33M integers | 413, exit 2 |
| Lists of IDs for one option | 1,000 | exit 2 |
| Annotations that one job reads | 8 | exit 2 |
| Rows that pass `--given-where` | 2,000,000 | 413, exit 2 |
| Rows to `match` against; its `--top` | 8 GiB; 1,000,000 | 413, exit 2 |
| Running transfers of a team | 100 | 413, exit 2 |
| Dimension | 4,096 | 413, exit 2 |
| Partitions of a collection | 16,384 | 400, exit 2 |
| Attributes of a collection | 256, with names of 256 characters | 413 or 400, exit 2 |
| A string ID | 4,096 bytes | 400, exit 2 |
| Name of a collection or snapshot | 128 letters, digits, `_`, `.` or `-` | 400, exit 2 |
| Name of a team | 64 of the same | 400, exit 2 |
| A filter | 65,536 characters, 256 conditions, 32 levels; a `like` pattern of 256 characters | 413 or 400, exit 2 |
| Memory that one task would need | 16 GiB | 413, exit 2, with the memory needed |
| Memory that one task would need, on a cluster | nine tenths of the largest box's `--memory` | 413, exit 2, with the `--memory` needed |
| A request's body, lists of IDs included | 256 MiB; a backup, 64 GiB | 413, before the body is read |
| A JSON body, beside its lists of IDs | 16 MiB | 413; the client sends Arrow, and splits large inserts |
| The rows of a body, once unfolded | 1 GiB; Arrow must be one stream, uncompressed, of at most 8,192 columns | 413 or 400 |
| Nesting of JSON or Arrow | 16 levels | 400 |
| IDs in one delete request | 1,000,000 | 400 |
| A body with a `Content-Encoding` | none | 400 |
| Request line, or one header | 8,190 bytes | 400 |
| Time to send a connection's first headers | 60 s | the connection is closed |
| Time to send a body | 60 s, plus 1 s for each 64 KiB | 400 |
| Imports of a collection | 100 unfinished, 1,000 with those that still examine their files, and 999,999 runs in all | 413, exit 2 |
| Unfinished purges of a collection | 100 | 429 |
| IDs purged while one import is unfinished | 4,000,000 | 409. An annotation's import that passes this through its parent's purges cannot be resumed |
| Requests in progress at one coordinator, in their first 3 s | 192; for one team, 128 writes and 128 others. Each team always gets 4 of each | they wait, and the team with fewest goes next. 429 after 20 s, or at once if the first in that line has waited 4 s |
| New collections at one coordinator, for a team without an admin's token | 20 at once, and then one in 1.5 s | 429 |
| Unfinished jobs | 100 for a team, 2,000 in all | 429 |
| Bodies over 64 KiB in progress at one coordinator | 1 GiB for a team, 3 GiB in all | 429; up to 128 parts of imports first wait 20 s for room |
| What bodies unfold to at one coordinator, with its copies | 2 GiB for a team, 3 GiB in all; a larger one goes alone | 429, after waiting 20 s for room |
| Exports and results in progress at one coordinator, each counted as twice a partition's files, or twice the result | 4 GiB for a team, 8 GiB in all | 429 |
| Time to read the next 1 MiB of a streamed reply | 120 s | the connection is cut; the client resumes |
| A collection's writes that wait to be sorted into its partitions | three times what one such step takes | 429 |
| What one team keeps, in the catalog and on the nodes | its quotas | 413, exit 2 |
| The catalog | 8 GiB (`medoid etcd --quota`) | writes fail until history is dropped, or the quota is raised; `status` says so |

A select's task is cut to 3 GB, which `--memory 3.2G` holds, unless its partition, k, the given points or a group or target need more.
A job is refused for memory at submission if the partitions' sizes and k show that it cannot fit. What its later stages need also
depends on the rows and the filter. If only those show it, the job is refused before that stage starts.
A task that finds as it runs that its box is too small moves to a larger one, and the job is refused only if there is none.

429 means "wait, then ask again". The client and the command line do that for a minute, then exit 3.

### What is not limited

- Files that a node sends, and those of up to 16 MiB that it receives, do not wait for `--memory`, though what they take counts against later work.
- The client unfolds one compressed batch of an Arrow file, or one page of a Parquet file, whatever its size. The file's writer held as much at once.
- A merge or a purge of files that are too large for `--memory` goes through the node's disk, and takes twice their size there until it ends.

### Jobs that are refused late, or pass their memory

- A job with a large target, or a group at the very limit, can be refused for size after its leaves have run. That happens if each pick reaches so little that no sample within a task's memory
  would show better ones, as under a high threshold. Lower the threshold or gamma, or narrow the job with `--where`.
- A merger or root of `select` plans its memory for IDs of about 40 bytes, and may pass `--memory` with much longer ones. So may a task whose partition's IDs take over a fifth of it.

### Waits and other limits of a cluster

- medoid does not use GPUs.
- Memory is never taken from a running task. On a box that holds only a few tasks at once, a small job may wait for one of a large job's tasks to end. A team's priorities hold exactly only among the jobs that one coordinator drives.
- The vectors of partitions that a node keeps take at most a fifth of a box's `--memory`. They give way when cores are idle for lack of memory.
- A purge deletes all of a collection's memos, so the next refresh scores every row once in full.
- If the first task of `medoid run` fails before the tasks have met, the others wait for `--timeout`. A full scratch disk shows only as a catalog that does not answer.
- Indexes for filters take at most 6% of a box's `--memory`, at about 30 bytes a row plus the columns. Other partitions, and columns of over about 230 bytes a row, are read without one.
- Dead coordinators are not removed by themselves, and no node is while 0.6.0 still runs. `status` asks for a person once over a quarter of the machines are down, even if they will be removed later.
- A node that you removed while it was silent joins again if it wakes only after a week, or after a restore.
- Compute-only nodes that reach the coordinators but not the storage nodes delay one job of each coordinator by about 10 s, and are then passed over.
- One coordinator commits an import's parts, about 100 a second. With simulated nodes that was 8M rows of 768 dimensions. A slow machine slows an import, since each epoch waits for its tablets.
- Backups leave out the rows of outside sets. After a restore, a kept job that had one gives no new columns or assignments.
- An update of verdicts takes at least about 0.7 s and reads every ID. So it saves half at best on a small collection, or on a match against a few thousand rows.
- `top` and the metrics show a host's CPU and memory, and not a container's limits. `top` lists no transfers.
- After any change but added files, a table's import writes all its rows again. With `--skip-known` it does not bring back a row that another table has replaced and then deleted.
- A table's object in Python is not checked against a table that was deleted and written anew in its place. Iceberg's equality deletes and Delta's catalog-managed commits are refused.
- Without an etcd spare, two members wait for the third after a power cut. If a member and every spare fail together, requests wait until one of them is back or has been replaced.
- Deleted rows are freed by rewriting one segment at a time, which needs room on two nodes for the rows that stay. If no two nodes have that much, counting their reserve, the room is freed only after more deletes, or once a machine is added.
- Each coordinator remembers the last 4M IDs whose writes it has led, in 32 to 100 MB. So its memory grows for the first hours under a light load.
- A coordinator that reaches no other coordinator refuses writes to the collections whose writes another one commits. Give clients the URLs of all coordinators.
- A bucket for exports or for the recovery location must honour conditional writes (`If-None-Match`). medoid names a store that refuses them, but cannot tell one that silently ignores them.
- An import that has not begun to write expires after a day, and one that has after seven idle days. While one is unfinished, each row that is deleted keeps about 40 bytes in each copy, which count against the quota.
- Several clients that import into one collection at once commit one at a time, and some of their rows are on disk twice for a moment. Four clients took up to 1.7 times the room of the result for 1 GB, and one client 1.2 times.

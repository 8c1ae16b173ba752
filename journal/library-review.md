# The code, read against its libraries

The transport, catalog, node, coordinator and client were read against etcd, aiohttp 3.14, urllib3 and Arrow 27, with the
planned size in mind: a week of 1,000 jobs an hour is 168,000 jobs and snapshots, and 504,000 blobs. Timings are from
three etcd 3.4.23 members on one 32-core box with a load average of 40 to 110, so they are slow and rough.

## etcd

| Assumption | Source | Finding |
|---|---|---|
| Code 9, "failed precondition", is final | etcd pull request 12985, and both versions of `rpctypes/error.go` | **Wrong after 3.4.** A learner answers with 9, where 3.4 says 14. A coordinator that reached a rejoining member stayed on it, gave 500s and refused jobs for good. Our tests run 3.4 and could not see it. It now moves on |
| Code 11, "out of range", is final | `rangeKeys` in `mvcc/kvstore_txn.go` | **Wrong for us.** It means a compacted or future revision, which a pause in mid-scan causes. It was a 500 that nobody retried, and is now a 503 |
| Requests stay under 1.5 MiB | pull request 22004: the gateway decodes a body before it checks the size | **Wrong.** A job's collection name had no limit, and went to etcd as a key. Such a request now gets 413 and is never sent |
| A reply may pass 4 MiB | issue 14997; pull requests 13099 and 13100 | Holds for builds after June 2021 |
| Every request ends within the longest try, about 3 s | measured | **Wrong for a backup**, which read all snapshots and manifests in one transaction. At 168,000 of each it gave up after 10.3 s. Paged at one revision it takes 5.1 s |
| Listing jobs is cheap | measured | **Wrong.** A team with few jobs read the whole history: 4.3 to 4.8 s. Each team now has an index, and a listing is one bounded read |
| `min_mod_revision` makes a read cheap | `rangeLimit`: it fetches everything, then filters | Only the reply is small. 0.6 to 0.8 s for 504,000 blobs, against a first try of 1 s. Left; a watch is the fix |
| A scan ends within the 30 s of history | measured | Holds with little room: 15.9 s for 504,000 keys |
| At most 128 operations in a list | every caller, read | Holds |
| A transaction may commit late, or lose to its own retry | every write, read | Holds, but for the clock's mark: a put that landed after its call had failed was never deleted, which stopped the floor and all garbage collection. Every refresh now puts or deletes it |

## aiohttp and urllib3

| Assumption | Source | Finding |
|---|---|---|
| A reader that stops is dropped in the end | a test | **Wrong.** `write` waits for ever. A half-read stream of assignments kept its place among the coordinator's jobs; on a big collection that is its team's whole share. It is now cut after 120 s, and the client resumes |
| A broken stream cannot look whole | `web_protocol.py`, `handle_error` | Holds for chunked replies. Under HTTP/1.0 the end is just a closed connection, and Arrow needs no end marker, so 1.0 is refused for streams |
| `100 Continue` does not count as the start of a reply | `web_urldispatcher.py` | Holds: it resets `output_size` |
| An error's body is our JSON | read | Not if aiohttp itself answers. The decoding error ended a task's call unseen, and the driver never heard of that attempt. Any exception now ends the attempt |
| urllib3's read time-out covers only pauses in a body | a test | **Wrong.** It covers the wait for the headers too. Assignments that took over 60 s to compute could never be fetched, since each retry began again. The limit now starts at the first byte |
| Resuming TLS 1.2 sessions is safe | read | Holds: a session is kept for one host name, after a verified handshake. Ticket keys last as long as the process, so whoever reads a node's memory can decrypt its recorded traffic |

## Arrow

| Assumption | Source | Finding |
|---|---|---|
| Text may pass 2 GB in a column | `rows/schema.py` | Holds: it is stored as `large_string` |
| Any table can be encoded | a test | **Wrong.** The writer refuses an array of 2^31 values unless told otherwise: one partition of 2.8 million vectors of 768. With `allow_64bit`, 2.9 million were encoded, decoded, sliced and gathered correctly |

## Other bugs

- **A job could run for ever.** It was refused only at a moment when no attempt was running, and with many tasks or nodes
  there is no such moment. In the simulation, with nodes cut off from each other but not from the coordinator, it had made
  37,393 attempts after 1,000 s. The same happened to a merge that fitted no box. A task's third failure after 120 s of
  trouble now refuses the job: at 125 s in both cases. The seeded faults had missed it because they all heal.
- **Outputs were named by the epoch's number.** After a restore that number goes to other rows, while nodes may still hold
  an interrupted job's outputs. Their names now include the snapshot's digest. Found by reading, not reproduced.
- **One internal error stopped all compaction** of the collections after it, in every round. That partition now rests.
- **The HTTP fuzzer passed any 503** if the request named `timeout`. It now passes only the refusal that a limit under 1 s asks for.

## The second reading

Seats, splits, purge, export, the lines to nodes and the file readers, against etcd 3.4.23, aiohttp 3.14, Arrow 27 and fsspec 2026.9.
Each of the six wrong rows has a test that failed first.

| Assumption | Source | Finding |
|---|---|---|
| 64 operations fit in one request | etcd's limit of 1.5 MiB | **Wrong** for records over about 17 KB, such as 0.1.0's jobs with long filters, or wide schemas. A purge or a restore would have been refused for ever. Batches are now cut by size too |
| A full catalog refuses every write | etcd pull request 22134 | **Wrong.** Until July 2026 its quota counted only a transaction's outer puts, and the fence against late requests nests them all. A put in the branch that is seldom taken makes it count, and costs a success nothing |
| A nested transaction may have 128 operations | `checkTxnRequest` | Only what the outer one leaves. Holds: the largest is 121 inside 2 |
| No transaction puts a key twice, or into a range that it deletes | every caller, read | Holds |
| The list of members is current | etcd's API: it is one member's view | Holds. An old list leads only to removing an ID that is gone, or to a refusal and another try |
| A member's reported `raftIndex` is on its disk | read | Not quite: it is the commit index. After a power cut a sound disk may look old, and rejoins as a learner. That costs only time |
| Parquet's timestamps keep their values | a test | **Wrong** for Spark's and Hive's INT96, which Arrow reads as nanoseconds: 9999-12-31 became 1816-03-29 without a word |
| A slice is encoded with only its own bytes | a test | Not so: Arrow pads text with up to 63 bytes of the next rows, where a purge of those would never look. Holds for segments, since one that is cut out after a split is always gathered. A test keeps it so |
| A folder is listed afresh | fsspec's "Instance caching" and "Listings caching"; s3fs issue 424 | **Wrong.** A second import from one process would miss new files in a bucket |
| A rewritten file has another fingerprint | `implementations/http.py`, `ftp.py`, `webhdfs.py` | **Wrong** where the time has another name, as on a web server without ETags. An import resumed over a mix of both versions |
| `exists` is false only for a missing file | `spec.py` | **Wrong.** It swallows every error, so a refusal was reported as "no such file" |
| A WebSocket needs no limit on its buffer, and a dead peer ends it | read | Holds: one task writes, `send_bytes` waits for the reader, and the caller's socket has TCP's probes |

etcd 3.6 and 3.7 have still not been run: the newest build to be had from conda-forge was 3.4.16. Their flags rest on reading alone.

## The third reading

What changed after 0.2.0 in the catalog's client, the transport, quotas, the search for purged rows, results and the choice of vectors, against etcd 3.4.23, aiohttp 3.14, Arrow 27
and msgspec 0.23. For Arrow, 73 tables of odd types went through Parquet, Feather, polars and Python, whole and in chunks. None gave other vectors, and none an internal error.

| Assumption | Source | Finding |
|---|---|---|
| Numbers from Arrow reach NumPy as numbers | a test | **Wrong** for decimals, which become Python's objects. Numbered columns of them, as warehouses export, were refused |
| Text is one of three types | a test | Not Parquet's JSON, which Arrow reads as an extension type. Such a column is named and left out. Left: taking it would change digests |
| No reply to a transaction passes the new 6 MiB | every read of a prefix | Holds: each has a limit, or a table with one |
| A transaction may read at a past revision | etcd issue 18667 | Not beside a write: if it is compacted, one member fails the transaction and the others commit it. Holds, as the only write there deletes a key that never exists |
| A request can be cloned with clean headers before aiohttp answers `Expect` | `web_protocol.py`, `web_request.py` | Holds |
| A watch's fragments may part one revision's events | `sendFragments` | Holds: the replay ends at a mark that has a revision to itself |
| A compare on a prefix sees no deleted key | `applyCompare` | Holds: for the limit on jobs, a job that has ended only makes room |

## The fourth reading

The restore and the steward, against etcd's "API guarantees" and its description of `Txn`. Both wrong rows have a test that failed first.

| Assumption | Source | Finding |
|---|---|---|
| A restore's guarded writes took effect | `Txn`: a failed compare is a reply, not an error | **Wrong.** A restore that another had overtaken reported success, and its tokens, which had no guard, came back even if the winner had left them out |
| The roll's records fit one reply | the client's own 6 MiB | **Wrong.** Unfinished purges are limited only for each collection, and pile up while a node is away. Past that size no purge could start or go on. They are now read in pages, at one revision |
| Records that are written in order are created in order | `Txn`: one revision for all its writes | Not within a restore's batch. Holds where it matters: each resumed purge has a transaction to itself, and snapshots are ordered by epoch and then by time |
| A batch puts no key twice | `Txn` | Holds: a kept job's keys all have its ID |
| A backup holds no revision of the old catalog that the new one compares | every record, read | Holds: the head's and the purges' are reset, and a hold's is capped by its new record's |
| A replay of history has every delete | etcd issue 18089: one at the compacted revision may be dropped | Not always. The mirror checks its count, and reads the table again |

## Seen, and not fixed

All by reading.

- A job's or a delete's JSON body, up to 256 MiB, is decoded on the event loop.
- A job's record holds its filter, up to 64 KiB, and no team has a quota in etcd. A week of such jobs would pass the 8 GiB.
- Admission counts a job as at most 2,000 calls, though one on 10,000 partitions can open 10,000. Frames share one team's
  part of the budget, so two on such collections hold up the others.

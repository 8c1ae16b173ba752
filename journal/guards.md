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

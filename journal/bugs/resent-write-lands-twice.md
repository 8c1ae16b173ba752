# A write that was sent again took effect twice

**Found by** a tester of the clients' record (a model).

**How it showed.** A coordinator was paused, and calls to it ended in `Unavailable`. They were made again through another, as the manual advises, and later writes followed. When the coordinator woke, it carried out the first copies: 4 of 4 acknowledged rows were gone, and 4 of 4 deleted ones were back.

**Cause.** Each call has its own request ID, so no receipt stopped the first copy. Its ticket was good for an hour, and its file was stamped only on waking. The client had not even closed its connection.

**Fix.** Every write leaves a mark under a digest of its set of IDs, and its transaction requires that mark to be no newer than the revision in its `Medoid-Request` (coordinator/data/overtaking.py). Otherwise it gets 412. A client that is still there asks anew, and a copy that was given up has nobody to do so. No timing is involved, and the clients of earlier releases gain too.
If the write is overtaken again, the other one has certainly committed during this call. This one then counts as made just before it, and only gets its receipt, so a busy ID starves no insert or delete.
A call that gives up also closes its connections (client/hanging_up.py). That is no proof, but it covers a paused coordinator when the caller sends the rows again in other portions, or not at all.

**Test.** tests/data/test_overtaking.py, and `test_a_call_that_gives_up_closes_the_connection_of_its_waiting_copy`.

**Options that were dropped on paper.**

| Option | Why not |
|---|---|
| Reuse the request ID for an equal call | The second call may come from another process |
| A deadline by the cluster's clock | The clock stands still when no coordinator runs, as in late-insert-undoes-purge.md, and a slow upload would never land |
| Tie a request to its coordinator's lease | It misses a slow proxy, and a lease that lapses under load would stop writes |
| A digest of the body | A repeat with recomputed vectors, or with the time in an attribute, would escape |
| A mark for each ID | A large write has too many, and in buckets any two large writes would collide |

**Cost.** One more record and compare for each write, so a shared commit holds about 57 writes in place of 115. Writes to the very same IDs no longer share a commit, and one that follows another client's unseen write is sent twice. None of this was timed.
For the request window the catalog has a digest of each write's IDs, purged ones too, as it has of the body in the receipt.

**What it does not do.** A late copy still landed if no write to just that set of IDs had followed: see [late-write-undoes-other-writes.md](late-write-undoes-other-writes.md). Coordinators of 0.5.0 leave and check no marks, and for a large write that a node of 0.5.0 checks, the mark is by the body.

[An arbiter](given-up-write-lands-within-a-grace.md) has since replaced the marks and graces that this describes, and the tests of those.

# A late write undid later writes that shared only some of its IDs

**Found by** the author of [resent-write-lands-twice.md](resent-write-lands-twice.md) (a model), as what that fix left open.

**How it showed.** A delete of the IDs 2 and 3 is held back by a proxy, and its caller gives up. Row 3 is inserted and acknowledged. The delete then arrives, gets 200, and row 3 is gone. A late insert brought purged rows back in the same way.

**Cause.** A write's mark was a digest of its whole set of IDs, since a transaction in etcd has 128 compares and a write may have 100,000 IDs.

**Fix.** The catalog says only *who* has written, and the writers say *what*.

1. Each commit rewrites its coordinator's record under `last-writers/`, and requires that none of the collection's is newer than what the sender had seen. A lone writer needs nothing more.
2. If some are, those coordinators are asked whether they wrote any of these IDs since. Each keeps the hashes of its last 3 to 4 million IDs in memory (coordinator/data/recent_writes.py).
   What is forgotten, a restart and silence all count as yes. That costs a live sender one 412.
3. If all say no, the commit is sent again, and now requires only that nobody's write is over a second later than the question, by the cluster's clock. That second doubles with each round.

Nobody keeps the IDs of an import's parts, so a write gets 412 if the collection's record has changed since and it has had an import, or if [an import has ended since](late-write-undoes-import.md). [busy-id-starves-purge.md](busy-id-starves-purge.md) has the rule that lets a write to busy IDs through.

**Test.** tests/data/test_overtaking.py, from `test_a_late_delete_spares_a_later_write_of_one_of_its_ids` on, and tests/data/test_recent_writes.py.

**Options that were dropped on paper.**

| Option | Why not |
|---|---|
| The fingerprints that the catalog has of unsealed batches | With 32 bits, two writes of 60,000 other IDs share one more often than not. And they go at each seal |
| A numbered log of writes in etcd | It is exact, but a collection's commits would go one at a time, and a slow coordinator would lose every race |
| Announcing each write before its commit | Also exact. But each write would read all open announcements, and a flood leaves thousands |
| Having the client withdraw what it gave up | The next write may come from another process |

**Cost.** While several clients write to a collection, a commit takes two transactions, and one call to each other coordinator that has written. A coordinator keeps 32 MB of hashes, and up to 64 MB more if each write has one ID.
Writes that overlap in part are sent up to three times. A coordinator that is paused holds the others' writes up until it is given up.
These are the inserts acknowledged in 12 s, with the longest wait. Each is one run with three coordinators, on three cores of an overloaded box, so only the large differences mean much.

| Writers | Before | After |
|---|---|---|
| 32, of one new ID each | 1,509 (0.7 s) | 1,098 (0.8 s) |
| 6, of 40,000 new IDs each | 198 (0.6 s) | 126 (1.0 s) |
| 32, which all share one of their two IDs | 857 (1.1 s) | 91 (9.0 s) |
| 16, while a coordinator is paused | 1,544 (1.8 s) | 563 (4.3 s) |

**What it does not do.** Every write that was committed before the late copy was checked is safe. One that commits in the moment between that check and the copy's own commit is not, unless it has the very same IDs.
Coordinators of 0.5.0 neither leave nor check these records, and a node of 0.5.0 does not report the IDs of a large write.

On an idle box of 32 cores, `python -m bench.inserts --callers 32,400 --rows 20 --seconds 6` showed no cost beyond its noise, for writers with IDs of their own. These are inserts a second in three alternating runs, before and after this fix and those that landed with it.

| Callers | Before | After |
|---|---|---|
| 32 | 332, 383, 291 | 331, 448, 466 |
| 400 | 602, 705, 934 | 498, 987, 926 |

[An arbiter](given-up-write-lands-within-a-grace.md) has since replaced the marks and graces that this describes, and the tests of those.

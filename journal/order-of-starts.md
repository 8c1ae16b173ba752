# Order is taken when a change starts, and only finished imports settle anything

## The problem

Imports and writes are promised to count in the order in which they started, and an unfinished import to change nothing.
Testers broke both in 0.7.0, in six ways. A request's place was taken when it arrived, however late. And the claim of an
unfinished import stood in for that of a finished one.

## Late requests

Each request names the last revision that its sender had seen. These were the options:

| Option | Result |
|---|---|
| Refuse a write if the collection's record is newer than that revision | Tried in a prototype, where it passed the script. But a write that has waited in the write leader's line must be spared, or many imports would starve it. That copy can be late too, and then the bug is back. |
| Let a write bear the turn that was current at that revision | Dropped on paper. An idle client's revision is old, though its write is new. |
| Have clients take a turn before they ask for a transfer | Tried in the prototype. It does nothing for the clients of 0.7.0 or for plain HTTP, and refusing those on any later write would starve them on a busy collection. |
| **Pass each turn through the write leader, as a write of every ID** | Chosen. |

The write leader already knew writes of unknown IDs, so it needed no change, and no message did. One rule now covers a late
write, its copy that was asked anew, and a late transfer. Each gets 412 and a place in line, so it lands however busy the
collection is.

The cost is that a turn waits for the writes that hold a place, and new writes wait behind the turn. On real processes, on
four crowded cores, six writers contended for two IDs while the client of 0.7.0 detached six imports. All six started, in 5 to
6 s each with the program's start. The writes' median went from 0.85 to 1.5 s meanwhile, and the slowest took 3 s.

That cost was measured only with small writes, and was [far higher beside a slow upload](bugs/slow-insert-and-import-stall-all-writes.md).

## Claims

A run is judged against the last finished claim of each name, and all the unfinished ones since. `was_replacing` is gone.

The first version wrote a large import's pages under a compare of the collection's record, and judged the files again at
each attempt. Judging 100,000 files takes 1 to 3 s of a core, so any steady stream of other imports would have starved it. The
judgement now stands until a claim under the same prefix is made or finished. The pages are written once, and count only
when the import has begun.

Reading showed one more case: an import that passes as "mended" beside one that was only slow. Its commit now checks.

## Speed

Nothing was added to a part's path. An import's start and end have a few more trips. In the simulator, where computing is free
and only trips count, an import with `--id-from-path` took these medians. They include the other fixes of this release.

| Input | 0.7.0 | Now |
|---|---|---|
| one file of 10 rows | 0.251 s | 0.272 s |
| 40 files, 200,000 rows | 0.352 s | 0.380 s |

So an import takes 20 to 30 ms longer, which is under a twentieth of any that takes 0.6 s. It was not timed on real processes,
since the box was too crowded to show a twentieth.

## The search

`tests/search/loading.py` plays stopped, resumed, mended and replacing imports of real files, with held requests. On 0.7.0,
five of its first six seeds fail: one for a late request, and four for an import that replaces without the option.

One later seed failed on the fixed code, and there the model was wrong. A stopped `--replace` resumed without the option after a
later import of the same file had been finished, so all its rows gave way. The model now judges only the files that still count.

## Left open

- A coordinator that reaches no other still refuses writes. Failing its `/ping` was set aside: if two are cut from each other, and each leads a collection, a load balancer would lose both.
- A turn in a name that another team then creates cannot be given back. It expires after a day.
- A slow write leader keeps its term, and a client on a slow link may send an upload to several coordinators. Neither was examined.

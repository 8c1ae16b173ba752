# Late requests

## The problem

A client asks a second coordinator when the first is silent, and the first carries the request out when it wakes. At 05bc88b a
paused coordinator deleted 10 acknowledged rows from a *later* collection of the same name, and reopened a finished import.

The code said that "every request may safely run twice", and each could, if the two ran back to back. Going through every call with
the question "what if other things happen in between?" gave three kinds:

| Kind | Examples, each reproduced at 05bc88b |
|---|---|
| The name now means something else | an insert, delete, snapshot, snapshot's deletion or job on the next collection; a cancel of the next job with that ID; the deletion of an automatic snapshot that was taken again |
| The effect has been undone | a finished import begins again; an undrained node drains; an expired job runs again; a removed node joins again, or a restarted one goes back to its old URL |
| **The request was refused, and the cause has gone** | a drop that was refused for a running job drops the collection later; a refused snapshot, job, create or snapshot's deletion happens after all |

The third was the surprise. A uid does not help there, nor does a receipt that only a success leaves.

## Options

| | Why not, or why |
|---|---|
| A uid and a receipt in each handler | Misses refusals, and each new route must remember it. That is how the fault arose |
| The client withdraws the copies that it left behind | Free on the common path, but a proxy's duplicate is unknown to the client |
| Each copy takes a fencing token first | Two more writes a call, and two live copies take the token from each other |
| **Record the first answer, and fence every write by its absence** | One more write a call, in one place. Chosen |

The fence is held by the handler's task and applied in `Etcd.txn`, as a nested transaction, so a new route has it without knowing. A first
draft added the compares to the handler's own list. Then a failure does not say whose compare failed, and a second look can get it wrong.

- **A refusal can race with a success.** Each fenced write therefore leaves a mark, and a refusal is recorded only if no other copy has
  left one since this one began. Otherwise the handler runs again.
- **A sender that gave up leaves no answer.** Its request may happen or not, but must not hit what came later. So a request carries the last
  revision that its sender saw, and a handler says which records it means. If they are newer, the answer is 412. A client that is still
  there asks anew, and a late copy has nobody to do so. Joins work the same way.
- **Headers, not fields.** A coordinator of 05bc88b refuses unknown fields, so a new client would fail during an upgrade. It ignores headers.
  Every reply carries the clock and the revision, so there is no extra round trip.
- **Writes keep their own receipts**, at no extra cost, and under their old keys: during an upgrade an old and a new coordinator must find
  each other's. A write without a uid also leaves one under the collection's name. A repeat that finds it is refused and not
  acknowledged, since it may as well be a script that reuses its IDs.
- **A wrong guess: "a refusal of a write is permanent."** It was, until quotas came. A write that was refused as too large landed once
  there was room. So that one refusal of a write is recorded too.
- **Answers are state that a `read` token can make.** Only 4 KB of each is kept, and a team's rate is bounded.

## Calls that needed no change

| Call | Why it is safe |
|---|---|
| Create a token | It follows from the request's ID, and a revoked token's record stays. Its answer is a secret, and must not be recorded |
| Put, spread, seal, compact, copy on a node | File names are never reused, and a copy that the catalog does not list is collected |
| Remove on a node | It names a floor, and misses a copy that was stamped again. Sealed batches are never listed again |
| Run, relay, release | They touch only a cache. A late run holds its output for up to an hour |
| Seal, compaction, repair, expiry, ending a job | Each compares the revision that it decided on, or deletes a key that is never used again |
| Forget a coordinator | One that runs announces itself again |

## Left as it is

- A request with only a name, whose sender gave up, acts on whatever has the name when it arrives. Nothing in it says otherwise.
- A request that a coordinator has already admitted may finish after its token is revoked.

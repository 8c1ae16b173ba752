# Fewer trips to etcd, and a sick member

## The problem

An idle cluster of three coordinators made about 85 reads a second, from some forty loops. Each goes through Raft's log, since etcd 3.4 can give a stale
read after a pause, and is read again on a second member, since etcd does not check its disk. Both guards stay. A call costs etcd about 2.5 ms of CPU, nearly whatever is in it.

## What was done

| Change | Why it is safe |
|---|---|
| Transactions that only read the present share a trip, and equal reads are sent once | A read joins only a trip that has yet to leave |
| A process's loops start on common beats | They then meet in one trip. Their mean period is the same |
| The clock, the quota and the steward's election read before they write | They sent a delete or a compare each second, which cannot share |
| A small mirror is read in one trip, not two | The first page has its revision |
| The second member answers without asking the leader, if it has the revision | What a revision holds never changes. A learner still refuses any transaction |
| Orphaned jobs are looked for every 0.5 s, not 0.3 | Adoption comes about 0.1 s later |

Cores used by `medoid up --nodes 4`, idle, on three cores of a busy box. Single runs, and the same code varied by 0.05, so the small steps cannot be told apart.

| | etcd | coordinators | all |
|---|---|---|---|
| Before | 0.58 | 0.19 | 0.83 |
| The first three changes | 0.36 | 0.12 | 0.54 |
| and the mirror | 0.44 | 0.13 | 0.64 |
| and the second member | 0.39 | 0.13 | 0.58 |
| with `GOMAXPROCS` 1, 2, 32, or `GOGC=400` (not kept) | 0.34, 0.38, 0.40, 0.36 | | |

That is a third, where I had hoped for two. What is left is the steward's chains of reads, one after another (about 25 trips a second), the keepers (about 20 calls) and the leases (7).

Writes do not share a trip in general. Nested compares do not see each other's writes, and a purge finds its batch by having the same revision.

## Submitting a job

The job's own records took six trips, one after another: the job, the list of deleted jobs, the count of running jobs, that count again, the commit, and the driver's claim. They now take two.
The first three are one read. The commit compares against the last count that this coordinator has, and its other branch reads a new one, so a burst no longer reads under the lock. The claim was in the commit already.
The snapshot's trips are as they were.

## A slow member

With 200 ms more for the leader's sync, every request took 70 to 300 times as long. Two things were needed.

- **The leadership moves** (`catalog/member/leading.py`). The time of a write cannot say who is slow, since all wait for the leader. So while writes are slow, one follower fetches
  each member's metrics. The time of that answer shows a lack of CPU, and the answer has the time of its syncs. The leader must lag far behind both others four times in twenty looks,
  and four times as often as they do, so machines that are all busy change nothing. The leader is not its own judge, since its keeper may be starved too.
- **Clients leave the slow member**, which is now a follower. Each keeps a mean of its calls' times, and looks for a better member only above 30 ms.

| Fault of the leader | Median insert before; from 15 to 25 s after | Longest then |
|---|---|---|
| 200 ms for each sync | 0.02 s; 0.02 s | under 0.05 s |
| stopped for 90 ms in each 100 | 0.02 s; 0.02 s | 0.1 s |
| stopped for 0.7 s in each 2.2 | 0.02 s; 0.02 s | 1.2 s |

One run each, and the leadership had moved in all three. A flapping follower still costs a call now and then, since its mean is forgotten after 15 s.

## Two of three after a power cut

Two restarted members cannot tell a power cut from this: one lagged, the other is an old copy, and the third has the writes ([etcd-members.md](etcd-members.md)). Only a witness outside can.

| Option | Verdict |
|---|---|
| Four voters, so that two quorums share two members | Exact, and needs no protocol. But two dead machines of four stop it, and audits, vetting and takeovers all assume three |
| A spare notes each member's progress once a second | A copy from the last second or two passes, and loses writes |
| Coordinators tell the spares each write's revision | A stopped member's revision cannot be read from its log |
| Each write leaves a random trace in the log, and the coordinator tells the spares, but waits for none that is down | Built first, and removed by "Tell a deputy of each write that a member misses". See below |
| **A member names the spares as its deputies, and an answer waits until the member has it or a deputy knows of it** | Chosen |

### The window of the first design

It lost acknowledged writes if the spare missed them, one member missed them, a second went back to a copy from just before, and the third stayed away.
That is one old disk and three crashes, which 0.4.0 survived by waiting. In a real power cut it took less: the spare synced only once a second, and a member may simply lag.
A repeat that found its receipt was also acknowledged with no trace at all.

### What cannot be had

Of these three, any two can hold, but not all.

1. Two members go on acknowledging while the third and every spare have just failed.
2. After a power cut, two members and the spares serve without the third.
3. One old disk loses no acknowledged write.

Let C and the spares stop at time t, and copy B's disk. By 1, A and B acknowledge a write. Stop both, put the copy back, and start all but A.
Every disk is now as after a power cut at t, so by 2 they serve, against 3. Release 0.4.0 gave up 2, and the first design 3. This one gives up 1: it costs time, and only when two or more of etcd's machines are down, which may stop etcd anyway.

### Deputies

- Each member's keeper asks the spares once a second, and names those that answer: first in the catalog, through its own member, then on its disk. Before a change it takes the names off its disk.
  So a disk that names deputies has all that was written before they were named. A spare that is silent three times is dropped, so a dead spare and a member that dies later stop nothing.
- The records lie under the prefix that every transaction reads anyway, so a coordinator knows them as of that very revision, with no trip.
- An answer with a new revision, even to a read, waits until each member that has deputies has the revision. Two of them are asked anyway; the third is asked at the same time as the second.
  If it is slow or down, one deputy syncs the log's committed position instead. So spares are told nothing while all is well, and no trace need be found in a log.
- Two members start if both disks name deputies, all of those answer, and the longer log reaches what each was told. At most one of the two disks is old. The other has the write, or names a deputy that knows of it.
- A deputy that takes a dead member's seat first syncs that it no longer vouches for that member. Its claim then deletes the member's record. `--replaces` deletes it on the operator's word.
- No member names deputies before the upgrade's gate is passed, since a coordinator of 0.4.0 tells none. The first design had missed that too.

What is still assumed: that only one disk is old or lost at a time, and that a member which answers for a revision has synced it. With no spare nothing changes.

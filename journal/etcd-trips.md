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
| **Each write leaves a random trace in the log, and the coordinator tells the spares** | Chosen, together with the progress marks. The trace is the key of the delete that took it through the log anyway, and it is told while the second member confirms |

Only the last was built. The log that would win the election must have the spare's last 64 traces, and each disk must reach its own mark. The cluster served 10.7 s after the restart.

A write does not wait for a spare that is down or slow, or one more dead machine would stop all writes. So this is not exact. If over 64 unknown traces follow the spare's last, it was away, and says nothing.
A loss now takes four faults at once: the spare missed the writes, one member missed them, a second goes back to a copy from just before, and the third is gone.
With no spare nothing changes. Nodes could be witnesses, but on three machines they share the members' fate.

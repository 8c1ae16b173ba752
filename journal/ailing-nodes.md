# Avoiding a node that is lossy or slow

## The problem

On 0.4.0 a node that lost 30% of its packets made selects take 9 to 14 s in place of 1.6. It answers every ping in the end, so it never counted as down.
Since a write waits for its third copy, a slow node also slows each write that it is part of.

## Options

| Sign | Verdict |
|---|---|
| A moving average of each node's calls | Calls differ by orders of magnitude, and a node that is avoided gets none by which to recover |
| The kernel's count of retransmissions | It sees only the packets that this side sent, and nothing of a slow process |
| Pinging all nodes all the time | 6,400 pings for each sample |
| **An examination on suspicion** | Chosen. It costs nothing while all is well |

A call that takes 0.15 s more than four times the median of its kind starts an examination, and so does a late ping or an overtaken copy. That is up to 20 pings, each beside one to another machine.
Three late ones make the node ailing. At 30% loss that happens in 96% of examinations (calculated). When the caller or everyone is slow, the other pings are slow too, and nobody is ailing.

Pings cannot see a slow disk. For that, a writer compares the copies of one file, which are the same work at the same time. A node that comes last by 20 ms three times in a row is passed over for 5 s.
That holds only for files that may go to any triple. Its segments still go to it, or repair would have to bring them. A snapshot thus waits for a slow disk, up to the 0.2 s after which a spare is asked.

Examinations were not free under load. In an import on 49 nodes and 4 cores their pings took three times as long as the real calls. Now one ends as soon as two control pings are late,
those in vain get a twentieth of the time, and at most 16 nodes are ailing, beside their neighbours. A fixed budget of one every 5 s came first; I dropped it because ordinary slow calls could use it up.

## Measured

`python -m tests.faults.ailing`: one node of eight loses 30% of its packets for 25 s, counted from the first second. One run on three cores of a busy box, with no run of 0.4.0 beside it. Seconds, as the median and the worst:

| | Well | Lossy |
|---|---|---|
| Insert (100 and 60) | 0.027, 0.068 | 0.025, 0.24 |
| Snapshot (10 and 6) | 0.73, 0.94 | 0.84, 4.6 |
| Select (10 and 6) | 1.68, 1.84 | 1.81, 5.6 |

With the budgets, two runs had medians of 1.35 and 1.49 s for a lossy select, beside 1.17 and 1.45. Their worst were 7.7 and 9.4 s, which is worse than above. The second shared an overloaded box.

An earlier run, at a load of 135, had time for one select under the fault: 15 s against 8, and one snapshot: 10 s against 4. A slow disk has not been measured.

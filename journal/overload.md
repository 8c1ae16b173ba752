# Overload: group commit and admission

## The problem

On three cores 0.4.0 took 77 small inserts a second from 32 callers, and 2 to 6 from 1,600. Each cost three synced files and several trips to etcd, all began at once,
and a call to etcd that took a second was sent again. A [queue for those calls](bugs/etcd-queue-stalls-inserts.md) had made it worse.

## Group commit

Writes of up to 256 KiB that overlap, to one collection and with the same columns, become one ordinary batch and one transaction, with a receipt each. Nothing stored changes.
The transaction has every write's compares, so it is all or nothing. If it fails, those with no receipt are tried together again if a repeat was the cause, and otherwise each goes the old way,
which knows every refusal. A nested transaction for each write would not do: the file has the refused write's rows too.

A lone write takes the old way, and waits for nobody. The fingerprints stay: they are one more put in the same transaction, and a group has one for all. A group has at most 1,024 rows, so that they are always noted.
Receipts without a ticket now share a lease, which saves each a trip.

## Admission

A request waits before its body is read. Each team has a line for writes and one for the rest, and the next place goes to the line that has fewest. A place is kept for at most 3 s,
because a request may rightly wait minutes for something else. A line whose first has waited 4 s turns newcomers away.

## Steps

`python -m bench.inserts`, with the cluster and the callers on the same three cores of a busy box. Single runs, with 1,600 callers: inserts a second; the other team's median and longest read.

| | One team, one row | Eight uneven teams, 20 rows of 64 as JSON |
|---|---|---|
| Groups and admission | 778; 0.72 s, 1.53 s | 258; 1.40 s, 4.52 s |
| One check of rows in each turn of the event loop | 773; 0.34 s, 0.64 s | 223; 1.40 s, 1.87 s |
| The next group waits 0.5 s for a slow one, not 0.1 | | 211; 1.14 s, 2.21 s |
| It also waits for the checks that are queued | | 332; 0.61 s, 1.52 s |

Groups and admission were not measured apart.

- I expected the number of places to protect the reader. It does not: a read takes dozens of turns of the event loop, and a hundred inserts that wake from one shared read made a turn take 0.1 s.
- Pacing the checks then made the groups tiny, since a group left as soon as one write had been checked. Hence the last step.
- A third of a coordinator's time now goes to checking rows, and most of the rest to HTTP. With few callers for each collection there is little to group: 32 callers over eight collections get 100 to 130 a second.
  Sharing a transaction between collections would be the next step.

## Beside 0.4.0

One team and one row, in turns, on three cores that other clusters also used. 0.4.0 had 16 callers and took 79, 61 and 58 inserts a second; in a quieter run it took 112 from 32 callers, and 67 from 128.
With 1,600 callers this release took 602, 506 and 537, and the other team's longest reads were 1.16, 1.23 and 0.50 s.

Later, with eight teams and 20 rows on four cores of an overloaded box, the other team's read took 0.47 s at the median and 1.51 s at the longest, in both of two spells. The callers, the reader and the cluster
share those cores, and the reader shares a process with the callers, so this does not say whose fault it is. Nothing was changed for it.

## On quiet cores

`bench.inserts --callers 32,1600` on 32 AMD cores, three times in turn. 0.4.0's runs each followed an import that had just been stopped, which may have cost them something.

| | 0.4.0 | 8d141b6c |
|---|---|---|
| A lone insert's median, ms | 22.0, 18.5, 20.3 | 18.9, 20.1, 21.0 |
| Inserts a second, 32 callers | 223, 241, 242 | 587, 586, 584 |
| 1,600 callers | 282, 315, 295 | 1,473, 1,541, 1,423 |
| Another team's longest read beside those, s | 5.6, 5.9, 7.0 | 0.25, 0.22, 0.44 |

The medians' ratio at 1,600 callers is 4.99, where the aim is 5. On this machine 0.4.0 did not collapse.

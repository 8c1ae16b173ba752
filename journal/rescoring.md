# Scoring again: each row's records, or each row's list

Exact scoring is four fifths of the main job at full size. A [refresh](refresh.md) may cost a fifth of that job, from the first one on, and it covers every row twice: with the
surviving picks, and with the new list. The value, the gains and `represents` must keep the bits of a plain pass.

**Records won. A refresh's two passes together take 0.13 of one plain pass with AVX2, 0.18 with VNNI and 0.20 with AMX.** That holds while 99% of the picks stay. On a smaller job of real embeddings it was 0.29. With 90% it is out of reach: see [the cost of each change](#what-each-change-costs).
Times are CPU seconds of a very busy Xeon, whose speed drifted by a third, for one partition of 200,000 x 768 float16 and k = 50,000 unless they say otherwise.

## The two designs

**Records.** A row's cover follows from the picks that were nearer than all before them. Greedy's order gives 8.1 of those, where a random one gives 11. The plain pass meets them all, so it need only write them down.
Among picks that keep their order, a record stays one, and another pick can become one only in the gap after a record that has gone. The gaps of a row add up to k, so dropping 1% of the picks reopens about 1% of the pairs.

**Lists.** A row keeps its 96 nearest members of a pool. From the first pick that is on the list, the list has all the records. So a dropped pick costs nothing, nor does another order.
But every pass searches the picks before that first one, and making the lists needs every pair at full width. `experiments/rescoring.py` has them, and runs this month:

Each day brought 1% of new rows with drifting topics, and deleted 0.3%. The picks are those of real refreshes of 800,000 rows. 98.3% stayed on the first day, and 99.0 to 99.5% on the others.

| | plain pass | records: beforehand | a day (the worst) | lists: beforehand | a day (the worst) |
|---|---|---|---|---|---|
| corpus, VNNI | 12.6 | 0.05 | **2.20** (2.86) | 45 | 5.19 (6.41) |
| corpus, AVX2 | 31.8 | 0.05 | **3.98** (5.01) | 105 | 9.8 (11.8) |
| sentence embeddings, VNNI: 75,000 x 384, k = 10,000, about 99% stay | 1.13 | | **0.33** (0.40) | 3.9 | 0.85 (0.95) |
| bytes for each row | | 35 | | 768, or 576 if packed | |

The two designs agreed in every bit on every day, and with the plain pass on each fifth day, when it ran. AMX ran one day by records, three times: 1.8 to 2.05 s, against 9.2.
The lists were flattered: their pool had only the picks, their margin was not proved, and their sorting was not counted. A version that measured only once a day would still cost more than records, and its first refresh costs four plain passes.
They would win each day from about 4% of dropped picks on (*by arithmetic*), or if the picks were ranked anew.

Our first lists gave wrong gains from the second day on: a list that had been cut short took in members from beyond its end. Records have no such state, as each pass leaves exactly what a plain one would.

## What each change costs

One pass, as a share of the plain one (13.2 s with VNNI, 32.4 with AVX2). The picks that are dropped, and the places of the new ones, are random. One run each.

| | VNNI | AVX2 |
|---|---|---|
| nothing changed; and with each record measured again | 0.017; 0.053 | 0.005; 0.019 |
| 1% of the rows are new | 0.063 | 0.037 |
| picks dropped: 1%; 2%; 5%; 10% | 0.08; 0.13; 0.34; 0.43 | 0.05; 0.09; 0.25; 0.35 |
| picks added at the end | 0.06; 0.12; 0.20; 0.19 | 0.04; 0.08; 0.18; 0.13 |
| picks inserted anywhere | 0.10; 0.13; 0.27; 0.41 | 0.06; 0.10; 0.20; 0.36 |

A searched pair costs about three of the plain pass's, since so few pairs do not pay for main axes. 5,000 picks at the end do, and so cost less than 2,500.
So the refresh keeps its survivors in order, puts most new picks last, and swaps under 1% by choice. A pick that moves counts as one dropped and one new. From 40% of the pairs on, a plain pass runs.

| VNNI, with the closeness kept | plain | nothing changed | 1% new rows | 2% of picks added | 2% dropped |
|---|---|---|---|---|---|
| k = 1,000 | 1.49 | 0.14 | 0.17 | 0.34 | 0.21 to 0.43, by their ranks |
| k = 100 | 0.37 | 0.13 | 0.12 | 0.30 | 0.18 |

At k = 100 one new pick means reading and encoding every row, so a refresh's two passes cost as much as one plain pass. A dropped early pick reopens most rows, and 5% took twice the plain time once.

## Being wrong is impossible, not avoided

| a cache keyed by | |
|---|---|
| the job and the partition, with epochs for changed rows | Every seal, merge, split, restore and rewritten pick is a case to get right |
| the segment, as the filters' index is | A purge reaches it for free, but any merge loses it |
| **the vectors** | Chosen. A memo only says that these vectors have these records among those. That stays true whatever happens to the collection |

A row is found by the hash of its ID and accepted by a 64-bit fingerprint of its vector, so only a rewritten row can collide, by a chance of 2^-64. Fingerprints take 0.05 s. The key is fixed, so it is no defence against a writer who builds collisions.
Names only choose which memo to read: they have twenty of its picks. A memo has the files' digests, and is not synced.

| the task runs on another holder | |
|---|---|
| Prefer the last holder | It fights the balancing, and fails when that machine is slow |
| Write to all three | Three times the disk, and the cold job pays |
| **Ask all three, and fetch** | Chosen. Two small calls, and 7 MB if it has moved |

At first a memo replaced only those that it had read. Stages cut small partitions into other bundles, so one was left over from each refresh. And two teams' lists from one ancestor would have taken each other's for ever.
Now a name has a *line*, which is handed on while 95% of the picks are the same, and a memo replaces its line within its range.

A purge deletes all the collection's memos, since each knows all its job's picks, and bars those epochs for a day against late tasks. It waits for every member.
A node that was removed is no member, and the manual says that starting it again erases its rows. So a join with memos and no record is told to delete them first.
**The price: a corpus that is purged between any two refreshes never has a warm one.** Cutting the rows and the picks out of each memo would cure that, and was not built.

## What a cold job pays

Both passes ran at once on one core, with VNNI. The time includes fingerprints, sorting and writing.

| with records / without | k = 50,000 | k = 4,096 |
|---|---|---|
| 768 dimensions | 1.004 | 1.026 |
| 64 | 1.030 | 1.079 |

So a cold job leaves records only from 4,096 picks and 3 million numbers in them. Below that the first refresh makes one plain pass.

## What stands in the way

Of a day's 2.05 s with VNNI, the 224 million searched pairs need 0.6 s at the bare rate, and take 1.15. Measuring the records again takes 0.43, and the rest is 0.45 of fingerprints, sums and NumPy.

| tried or weighed | result |
|---|---|
| blocks of at most 1,024 to 8,192 picks for the gaps | within the noise |
| **wrong guess:** that measuring waits for memory. Rows in the order of their cells; other prefetching | 0.40 to 0.44 s before and 0.39 to 0.41 after. With 64 picks in the cache it still takes 0.3 to 0.4 |
| keeping each record's float64 for good | would save those 0.43 s, for three times the disk, so that a node holds 11 teams' memos and not 34. It is kept only within a refresh, and for a small k |
| keeping each row's code on the main axes | not built: 200 bytes a row, to save perhaps 0.3 s on new picks |

On three real nodes with 400,000 rows, a cold job took 94 CPU s and refreshes 34 to 38. Their last scoring took 4.7 to 7.9 s, with 96 to 98% of the picks kept, where a plain one took 23.
Most of the rest was the refresh's own search, which is now the larger part. A memo that was moved to another node before a restart was found.

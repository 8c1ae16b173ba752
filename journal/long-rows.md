# Billions of long rows

*The changes in this entry are not in the product, apart from fixes of bugs. [shelved-work.md](shelved-work.md) says where they are.*

[two-billion-rows.md](two-billion-rows.md) has the run at 64 dimensions. The brief's rows have 768, and each machine then holds twelve times the bytes.

## The question for a small cluster

Does a machine with its full share load, fit and read it in time? That share is 3.2M rows, or 15.5 GB with the copies, on 23 GB of disk, beside 8 GB of memory and two cores.
One box cannot say: its disk holds four such shares, all of them fit its page cache, and nothing passes a network. The estimates of the import range from 5 to 17 minutes, and the large cluster can be held for about 25.

52 machines are the fewest that take the two-hop path of an import with some to spare. They get the full share each, which makes 168M x 768 in 840 partitions.

**They load and fit.** The run was of a1bbc0b0, on AMD machines with VNNI, with two nodes on each, and cost 31 core-hours.

| Step | Seconds | CPU s | |
|---|---|---|---|
| Import | 309 | 38 a GB in the nodes, and more than that again in the network's tunnel | 37 GB crossed each machine's wire, for 5.1 GB of rows |
| k = 50,000 | 144, 148, 148 | 9,700 to 10,200 | A partition's leaf took 2.9 CPU s, and its scoring 7.6 |
| k = 1,000 | 46 | 2,900 | |
| k = 100 of 400,000 rows | 17.3 | 592 | 74 mergers searched for hubs that were not there |

It showed four faults that no run on one box had:

- Tasks stated so much memory that a machine ran only one at a time, so nothing hid its reading.
- The filtered job's search for hubs, which we had taken for a rare case, starts on ordinary rows.
- One machine held 20.7 GB and one 10.2, [because there were only four racks](triples.md#what-went-wrong).
- A file whose rows had waited 30 s for the seals moved to another node, which read it again from its start. That one was found by reading while the run went on.

**Wrong guess:** that the disk would limit the job. It gives 2.1 GB/s into a buffer that is used again, and the cores hardly waited for it. Into fresh memory it gives 0.64, at four times the CPU time.
Our profiles of one worker were lost, since we gave the machines back before checking that every log had arrived.

## The second question for a small cluster

The fixes let two large tasks share 8 GB, keep pages from task to task, and overlap an import's epochs. Do they hold with a real bound on memory and a real network, and what do they gain there?
A fault in them would waste the large run, which costs thirty times as much. The cluster is the same, so that the figures compare.

**They hold.** No process died, no machine had under 4 GB free, and all disks held the same. But these machines had only AVX2, so the figures do not compare after all. The run cost 50 core-hours, of which a fifth were idle time at its end.

| Step | Seconds | CPU s | |
|---|---|---|---|
| Import | 527 | | 99% was in after 420 s. The rest waited for one machine, which ran at a third of the others' speed and served its own files |
| k = 50,000 | 334 | 26,800 | A leaf took 7.4 CPU s and scoring 22.6, or three times what VNNI takes |
| k = 1,000 | 78 | 5,900 | |
| k = 100 of 400,000 rows | 11.2, 12.1, 8.9 | 101 to 119 | The root took 3.9 to 5.4 s |

## The question for the large cluster

Does 2B x 768 in 10,000 partitions load, and where does the main job's time go? 52 machines leave out what grows with their number: an import's hops between a thousand nodes, the mergers' share, the root's picks on their way to every machine,
and the slowest of hundreds. It should also show whether small jobs still wait for the main job's admission, which only 10,000 partitions brought out. The rows need at least 496 such disks.

**2B x 768 loads in 19 minutes, and the main job takes 358 s on 990 cores.** No more than 500 machines could be had, so there were 496 workers of two cores in 16 racks. Some or all had only AVX2: a partition's scoring cost what it did in the second rehearsal.
One worker was lost for good in the import's last minutes or the main job's first, and we do not know why.

The build was of about 78de88aa, with one change. The rows take 19.1 GB of each disk, and one team's quota, four fifths of the room, would have been 19.2 GB with no room for batches on their way. So the kit allowed nine tenths.
The mergers have since become about a fifth dearer, for [quality](quality-against-0.4.0.md).

| Step | Seconds | Aim, for 800 machines | CPU s of its tasks |
|---|---|---|---|
| Import of 1,984 files | 1,156 | 600 | |
| The first snapshot, with the client's start | 1.5 | | |
| k = 50,000, one run, with its wait for the frame | 358, which is 1.32 times what its CPU time fills | 80; 1.3 | 269,000, where the aim is 100,000 |
| k = 1,000 | 86 | | 60,000 |
| k = 100 of 400,000 rows | 13.2, 15.5, 12.0 | 2 | 725 to 993 |
| Twelve of those at once | 22.7 to 29.4 | 5 | |
| `match --above 0.99` against 10,000 of its own rows | 63 | | |

`match` returned exactly those 10,000 rows, and the filtered jobs all gave the same IDs. **No select's value was checked independently.**

The leaves took 57 s, their hop and the mergers 15, the root 8, and scoring 266. Scoring is 82% of the CPU time. The first rehearsal's costs for a partition come to about 105,000 CPU s with VNNI, which is arithmetic and no run.

The import had 97% of its rows after 570 s, and nearly all after 700. **The last thousandth took over seven minutes.** The second rehearsal had such a tail behind one slow machine, and here the lost one may be the cause.
Nothing gives a slow read to a second node. That is the first thing to mend, though it would not help if the source itself is the slow one.

## What was not done

The machines were held for 54 minutes, which cost 916 core-hours. Only the steps above had been queued, and nobody was there to start more, so about seven minutes were idle.
`dedup`, the teams' traffic, a cut rack, two more main jobs and the independent check did not run, and the workers' logs were not fetched. So the fix to admission is still untimed at this size.
Next time, queue every step, the check and the packing of the logs before the import begins.

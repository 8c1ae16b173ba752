# Reading a share: one pass, and an index for filters

## The problem

Six jobs in ten have a filter. On 50 machines, k = 100 of 400,000 rows cost each partition 0.10 to 0.16 CPU s before any arithmetic, and 15 ms more in scoring. The target allows 10 ms in all.
An unfiltered pass there read 10.5 to 12.5 GB from each disk, for 6.2 GB of rows.

**Wrong guess:** that the time went into bytes. A 1% filter did verify 32 KiB for each row of 1.5 KiB. But a freshly imported partition lies in about forty segments, and each cost 1.5 to 2.5 ms of Python and Arrow calls, whatever its size.

## The roofline

For a partition of 200,000 x 768 float16 (307 MB), in CPU ms on one core of a busy Xeon:

| | |
|---|---|
| One pass over memory: hashing through the mapping | 38 to 45 |
| The same through `pread`, as before | 66 |
| Hashing what is in the core's cache | 12 |
| One long `memcpy`; the same row by row, to any places | 33; 65 |
| Copying and hashing a block at a time: in one piece; by rows; by rows through a temporary | 70; 105; 140 |
| Fresh pages for the copy, unless the node has [kept some](feeding-the-cores.md) | 43 |
| The keys and two filter columns, 6 MB, and Arrow's test of them | about 3 |

## What was built

1. **Vectors are verified as they are copied,** half a megabyte at a time, and long runs are copied in one piece. `MADV_POPULATE_READ` reports an I/O error where a touch would end the process, so pages can be hashed through the mapping.
2. **Few rows are verified by their own checksums.** Every version already has one, for the snapshot's digest. That needs no index and no new format. If they differ, the pages' digests decide.
3. **A filter sees dead rows as nulls.** Leaving them out had copied each column, for 2 to 3 ms.
4. **The disk reads only what is announced.** See below.
5. **An index** merges a partition's large segments into one table in memory: keys, the columns that jobs have used, and each vector's place and hash. It is one more `SortedRows`, so `Live` treats it as a segment, and the small ones that inserts add are read beside it.
   The hashes come from undoing the checksums' mixing, so making an index reads no vector.
6. **Bundles span a node's tablets,** and a task opens its files only when it reads them. At 768 dimensions a tablet is one partition, so nothing had been bundled.
7. **A filtered task starts with a sixteenth of its rows' memory.** It had claimed 1 GB for 0.1 s, and other jobs waited for that.

## Figures

`python -m bench.reading` gives CPU ms for one partition in the page cache, with freed pages kept. These are medians of three runs in turns on a 32-core AMD EPYC, beside a cluster on other cores. Single runs differed by up to half.
Each cell has: before; now, at a first read; now, by the index.

| Rows that pass | One segment | And two of inserts | Six segments | Forty |
|---|---|---|---|---|
| 0.02% | 7.5; 10.8; 5.5 | 23; 16; 7.4 | 24; 25; 4.7 | 76; 74; 7.3 |
| 1% | 24; 13; 6.3 | 46; 25; 12 | 46; 48; 13 | 94; 140; 18 |
| 12% | 63; 37; 27 | 99; 60; 38 | 101; 85; 38 | 155; 148; 46 |
| all | 89; 53 | 112; 113 | 157; 172 | 163; 184 |
| Making the index | 20 | 32 | 37 | 141 |

So the index gains two to ten times, and 1% meets its 7 ms only in one segment. **A first read of many segments gains nothing, and some got slower.** One pass saved what its calls for each block cost.
On the Xeon, forty segments went from 118 to about 110 at 1%, and from 269 to 272 for all. What such a read does gain is disk traffic, and that a task no longer holds its share twice.

A cluster of four nodes on that box had 1.6M x 768 in eight partitions, straight from their inserts. These are the tasks' CPU ms for each partition, in three runs, with equal values:

| k = 100 | Before: leaf; scoring | Now |
|---|---|---|
| 38 rows of each pass, the first job | 51 to 63; 13 to 14 | 41 to 44; 10 to 11 |
| the second, which makes the indexes | 40 to 41; 13 to 14 | 75 to 87; 7 to 9 |
| later ones | 39 to 48; 12 to 13 | 9 to 14; 8 to 9 |
| 1% pass, later | 59 to 76; 22 to 31 | 16 to 21; 14 to 21 |

Eight partitions are too few to bundle, so each task paid about 6 ms for itself. With 32 partitions of 200,000 x 16 on three nodes of the Xeon, a bundled leaf took 15 ms at first and 5.6 by the index, and scoring 1 ms, against 15 and 15 before.

**The target of 100 CPU s is missed.** At full size, on 992 nodes with 2B x 768 in 10,000 partitions, k = 100 of 400,000 rows ran three times in a row. That was before the last two mends to [reading the disk](#the-disk).

| | Seconds | CPU s | Of which the leaves | And scoring |
|---|---|---|---|---|
| The first job, which is the cold figure | 11.6 | 914 | 816 | 76 |
| The second, which makes the indexes | 12.2 | 1,772 | 1,518 | 235 |
| The third | 9.5 | 199 | 160 | 18 |

The shelved work had about 800, so the cold figure has not fallen. The second job's extra cost is repaid by the fourth.
**Wrong guess:** adding up the local parts had given about 100 with indexes: 56 for reading, 10 for scoring, and 30 for the challengers and their root.

For bundles in scoring, k = 20,000 of 300,000 x 64 in 2,000 partitions took 6.1 to 6.3 CPU s to score, and now 3.7 to 4.0. The kernels changed too between those two commits.

## The disk

The system reads 8 MB around a touch of a mapping, and a partition's range of a segment is often no larger. 24 such ranges from the middle of their files, on ext4, in two runs:

| | Bytes read, of those wanted | CPU ms | Mapping and copying them again |
|---|---|---|---|
| As before | 3.00 | 122, 116 | 50, 49 |
| `MADV_WILLNEED` | 1.00 | 110, 107 | 49, 51 |
| `pread` | 1.00 | 87, 91 | 45, 50 |
| `sendfile` to the null device, as the shelved patch read ahead | 2.62 | 61, 69 | 35, 45 |
| `MADV_HUGEPAGE` | 1.75 | 42, 41 | 27, 32 |
| **That, with `MADV_RANDOM`** | 1.25 | 42, 47 | 28, 26 |

The last was chosen, with the system's own reading ahead for all but the last 16 MB of a longer range. It needs Linux 5.18; earlier ones read as before. Short ranges use `MADV_WILLNEED`.

Two mistakes showed only in `bench.reading`'s column for the disk. Advice that came after the header's read was too late, since the system had begun to read ahead: forty segments read 58 MB for 40 rows, and now 14.
And asking for each of 24,000 rows took 300 CPU ms, where the whole partition takes 60 to 130. From one page in twelve on, the range is now read whole.

## The index's choices

| Question | Answer |
|---|---|
| One for each segment, as planned? | That leaves the cost of each segment, which was the problem. So one covers all but the last sixty-fourth of a partition's bytes |
| Columns coded in a byte or two? | Not built. It would save 16 of 47 bytes a row and about 1 ms a read, and coding a column of text takes 4 ms |
| Make it at the first read? | That makes a lone job twice as dear. It is made at the second, so the cold figure has none of it |
| Evict the oldest? | Jobs read partitions in a cycle, so none would ever be found. When the room is full, the rest are read without |
| Share the room of task outputs? | Tried. Indexes then pushed out the rows that a job keeps between its stages, and scoring went from 1 to 6 ms a partition. They have 6% of the memory to themselves |
| On disk, or made by the seal? | It would serve a first read too, but the segments of an import are sealed apart, and merging them is what pays |

## What stands in the way

- **A first read still costs about a millisecond for each segment,** in some hundred small calls with a flat profile. Only fewer segments, or an index that is made with the snapshot, would bring a fresh import to the target.
- **A share in several segments is still copied.** The kernels take one matrix in the order of the hashes. The copy runs at the memory's speed, so only kernels that take a list of rows could save it. Going by blocks of the destination, also through a buffer in the cache, gained nothing: 121 to 144 ms against 127 to 137. A native copy with streaming stores might save 30 ms.
- **One whole segment is hashed twice,** before and after its task. Without the first, a damaged vector could reach the kernels, which are not proof against NaN. Without the second, a page that is read again from a failing disk could change an answer. A copy that is verified once costs as much.
- The route by challengers costs a leaf 2.5 ms however few its rows, which is a quarter of the target.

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

FIGURES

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
- **A share in several segments is still copied.** The kernels take one matrix in the order of the hashes. The copy runs at the memory's speed, so only kernels that take a list of rows could save it. A native copy with streaming stores might save 30 ms.
- **One whole segment is hashed twice,** before and after its task. Without the first, a damaged vector could reach the kernels, which are not proof against NaN. Without the second, a page that is read again from a failing disk could change an answer. A copy that is verified once costs as much.
- The route by challengers costs a leaf 2.5 ms however few its rows, which is a quarter of the target.

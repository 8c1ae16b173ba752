# Tablets: storage that follows machines and bytes

## The problem

In release 0.4.0 a partition was the unit of the seal's order, of the segment, of the pull and of compaction. A million rows in 10,000 partitions on 50 nodes took 293 CPU seconds
to import, against 12 in 50 partitions, and a snapshot after 20,000 rows took 99 against 2. On 125 machines an import ran at 95 MB/s however many importers there were, and a fresh
snapshot took 7 to 11 s. Nearly all of that was the fixed cost of an order and three synced copies: about 10 ms, for a segment of two rows.

A partition must stay what it is to the plan, or every subset would change. So the files needed another unit.

## What a tablet is

A run of neighbouring partitions that have the same homes and the same segments. The layout keeps each partition's live rows and checksum, so a tablet can be cut anywhere
without reading a file, and a manifest is as it was.

| How many | Why not, or why |
|---|---|
| A fixed number of partitions each | 12 partitions are 3.7 GB at 768 dimensions, and 300 kB in a young collection |
| One for each node, dealt whole | 800 tablets on 790 machines put twice the work on some |
| Whatever runs the placement gives, cut further past 512 MB and joined up to 256 MB | Chosen. Placement decides balance, and bytes bound a file and a repair |

Cutting a tablet reuses what a split did: the parts share its segments until compaction gives them their own. A split itself no longer needs a cut.

Joining could also be done in the layout alone, by listing all the parts' segments in one tablet. Then a task on an old collection would open 200 files for its partition until
compaction came by. So a join is a merge, and is published with its one output. It is dropped if a seal has meanwhile given a part a segment of its own: with two segments of
overlapping epochs in one list, the loss of one could no longer be bounded by an epoch.

## Reading a range

The plan was a new segment format of blocks, each with a section for each column. It was not built.

| Option | For | Against |
|---|---|---|
| Blocks that end at partitions | written in one pass | a block is as large as a partition, so it bounds no memory; a partition of 100 rows pays a header for each column |
| Blocks of a fixed size | bounded memory | a partition's vectors are no longer one array, so every task copies them, or every kernel takes a list |
| The columns as they are, and a digest for each 32 KiB of the file | any range of any column is one slice, also after a split; release 0.4.0 reads such a file, so it needs no gate and no second reader | a file that does not fit in memory is still written through two drafts |

The last was chosen. The hashes are the index: a binary search runs over unverified bytes, and then the two hashes on either side of its answer are verified. The file was sorted
when it was written, so those two prove the answer. Pages are verified through `pread` and not through the mapping, since an I/O error under a mapping kills the process.
Vectors that are copied are verified once, after the copy. Text and sparse columns are verified before it too, as a wrong offset could crash Arrow.

A bulk batch is the same: one sorted table and its pages' digests. It no longer depends on the number of partitions.

## The tail

A small epoch becomes one file for the whole collection. The digest and the partitions' counts still need each ID's older version, so the coordinator asks for those keys,
with one call to each node, and nothing is synced there.

The first design gave the layout a separate list for the tail. Then purges, backups' mends, repair, garbage collection, splits and losses would each have needed a second path.
In its place a tail segment is a *shared* segment at the end of each tablet that it has rows of, which all of those already handle. The layout only adds which of them are *open*:
seals may fold those, and compaction leaves them alone. Once the tail is closed, compaction gives each tablet its rows, so no snapshot waits for that.

The tail brought a new way to lose rows. A lost segment casts doubt on all the older rows under it, and the tail lies over the whole collection. So the layout keeps 32 bits of the
hash of each older row that a tail segment has outdated, as the catalog does for a waiting batch, and only those rows go with it. A purge's delete never goes to the tail.

## The frame

With tablets the snapshot after 20,000 rows still took 16 CPU seconds, and the guess that the seal was to blame was wrong. A named snapshot waits for its frame, whose sample was
drawn by 655 tasks, twice. The fit itself takes 0.5 s. Those draws are now bundled. The first attempt hung small collections: the draws were a job's last stage, and the outputs
of a last stage cannot be fetched from a bundle. One more task now follows them. The driver still has that limit.

At 2 billion rows of 64 the fit takes 7.1 CPU seconds, on 524,288 rows. An insert lands among those once in 3,800 rows, so at 2,000 rows a second a frame lasts two seconds.
No other sample would do better: if it follows from the rows alone, each of its rows changed it when it came. But a leaf with few eligible rows never reads the frame.
So a filtered job on a snapshot without one first runs without it, and starts again if a task asks for it. A named snapshot and an unfiltered job still wait for the fit, which is now [spread over machines](fresh-frames.md).

## Figures

CPU seconds of nodes and coordinators, for a million rows of 64 in 10,000 partitions on 50 nodes, which shared 4 cores of a busy machine. Each line is one run. Other work landed
between them, so none is the gain of one change by itself, and the first is from another day.

| | Import, with its snapshot | Named snapshot after 20,000 rows |
|---|---|---|
| Release 0.4.0 | 293 | 99 |
| The aim | 33 | 6 |
| Tablets | 27.0 | 17.7, 16.1 |
| and bundled draws | 31.2 | 11.9, 10.7 |
| the same at a load of 165, with the seal timed apart | 47.3 | 9.2, 8.4, of which the seal 5.8, 6.7 |

So the snapshot misses its aim. Its 5.4 MB are too much for the tail of 50 tablets, and a tablet's seal costs about 100 ms where 30 were expected. Later, on six warm nodes, it took 27 ms.

A seal into the tail of 10,000 partitions, with stand-ins for the nodes, took the coordinator 0.06 CPU seconds at 800 tablets and 0.30 at 10,000, beside one call to each of 794 nodes.
The layout then has 0.7 or 5.7 MB. Neither the time on real machines nor the disk during an import has been measured. By arithmetic the disk is 1.3 times what an import leaves,
once that is over 850 MB, since an epoch and a round of merges each take 0.3 of the collection.

The first look-up of older keys made a test of 3 million narrow rows take 91 s and not 21: `np.unique` hashes its input in NumPy 2.4, even if that is sorted.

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

# Format 5: one format for all that release 0.5.0 stores

## The problem

Recovery, accepted losses, tablets, racks, annotations and imports by the nodes all change what is stored. Each format costs a gate, golden data, an upgrade test and
a reader that stays for ever. Format 4 shows the other danger: it grew by optional fields that 0.3.0 passed over or dropped, and a dozen files in bugs/ are about what an
old process then did. So there is one new format, and its rules were fixed before any of its parts.

## The rules

1. **One number.** Whatever 0.4.0 would misread, or would drop when it rewrites a record, is a record of format 5 or a file of container version 3. No optional field is
   slipped past it.
2. **One gate.** Nothing of format 5 is written until every process that has not been removed states release 5, and from then on 0.4.0 is shut out.
   [releases-and-declarations.md](releases-and-declarations.md) has the mechanism.
3. **No result depends on it.** Partitions, manifests and digests stay as they are, so a snapshot keeps its digest and subsets wherever its rows move.
4. **Old data is converted by ordinary upkeep.** An old layout is read as a new one with a tablet for each partition, and compaction then joins them. There is no second write path.
5. **Each new table and kind of file is declared,** so that backup and purge know of it.
6. **It is frozen with its golden data,** at the release. Until then one commit of 0.5.0 need not open what another wrote.

## What it holds

| Part | Built | Stored as |
|---|---|---|
| A process's release; a batch's kind | yes | fields of their records, and the kind in the batch's file |
| The recovery location and generations | yes | [recovery-location.md](recovery-location.md), [generations.md](generations.md) |
| Accepted losses | yes | [accepting-loss.md](accepting-loss.md) |
| Five copies of layouts and manifests | yes | only a longer list of holders, which 0.4.0 reads rightly |
| Tablets, the tail, and digests of pages | yes | [tablets.md](tablets.md), which departs from the plan below |
| Racks and triples | no | a label in a node's record, and one table of triples that all collections share. A restore deals them anew |
| Annotations | yes | a collection with its parent's uid and placement key and no dimension: [annotations.md](annotations.md) |
| Jobs with verdicts, or that read other snapshots | yes | fields of their records, and files of the job: [dedup.md](dedup.md) |
| Imports by the nodes | yes | a job's record; the allowed locations and the known files, in saved tables; and its waves, as batches |

## The plan for tablets

None of this is measured yet. It is the starting point, and a measurement overrules it.

- **A layout lists tablets.** Each has a range of hashes that ends at partitions' bounds, its homes and its segments. The partitions keep only their live rows and their last change,
  which is what a manifest has. At 10,000 partitions on 800 machines that is 800 lists of files in place of 10,000.
- **A segment serves a range of hashes,** which today only a shared one does after a split. It starts with an index of its blocks' first hashes. Each block has a section for
  the keys, one for the vectors and one for each attribute, so that a task reads and verifies only its own partition, and only the columns that it needs. Blocks end at the partitions' bounds
  of the time. A later split still finds its rows inside a block, as they are sorted by hash.
- **A batch has the same index,** with blocks by size. Today it has a section for each partition, so a piece of 1.6 KB costs a header of 320 KB. Cutting it by tablet would tie a file
  to a placement that may change before the seal.
- **The tail** is a short list of segments that span every hash. A trickle of inserts is sealed there, as one file, until there is enough for each tablet to get a segment.

Two other designs were set aside. Packing the files of a tablet's partitions into one container would save the syncs, but not the orders, pulls and records. Making partitions
larger would change every subset, and a leaf's memory.

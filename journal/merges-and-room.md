# Merges and the disks' room

## The problem

2B x 768 leaves each tablet with 4 to 5 GB in about 40 segments, and each machine holds three tablets. Compaction cut every tablet into parts of 256 MB, and then gave each part a file of its own.
The old files go only when the last part has one, so a disk could need twice its rows. Waves were bounded by the collection's size, and by nothing that a disk had said. This was read from the code, before a run with 15.5 GB of rows on disks of 23.

## Is that merge worth making?

We took it for terabytes of writing that gain little, and a first attempt never made it. That guess was wrong.
CPU seconds to read one partition of 200,000 x 768 from the page cache, in four runs each on a busy box:

| | One segment | 40 segments |
|---|---|---|
| Every vector | 0.15 to 0.21 | 0.29 to 0.32 |
| The 40 rows that pass a filter | 0.006 to 0.013 | 0.051 to 0.064 |

The main job reads each partition twice and is predicted to spend 8.4 s on it, so it loses 3%. But a filtered job on 10,000 partitions takes 500 CPU s more.
At about 35 CPU s a GB the merge costs as much as 220 such jobs. So it is made. It waits for a lull of two minutes, or else for an hour.

## The bound

| Option | Why not, or why |
|---|---|
| Let the node refuse | The copy then goes to a spare, so the other disks fill too. Nor does a node know what the rest of a cut will need |
| Calculate the room from the layouts | It would miss backups' files, garbage in its grace, and whatever else is on the disk |
| **Use what each disk told the last survey, less what merges have written since** | Chosen |

- A tablet is cut only if its homes have room for all its parts, beside those of earlier cuts. If an earlier snapshot may keep the old versions, they count too.
- A merge counts twice its output, for its drafts.
- One that only tidies leaves a third of the disk's rows free. With under a quarter, the owner's quota would refuse writes.
- Merges that free room, and small ones, go on when a disk is full, one at a time. While batches wait, only those that free room do.

So disks that are over 60% full keep a large import in its 40 segments.
Merging a few neighbouring segments at a time, without a cut, would fit there. It was not built.

tests/data/test_disk_room.py has the rules. No run with full disks has checked them.

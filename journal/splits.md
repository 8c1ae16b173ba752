# Splitting partitions

## The problem

A collection had to be told its final size. Without `expected_rows` it kept one partition for ever, and at 400,000 rows of 768 float16
a job with k = 100 no longer fitted a 4 GB box. The only way out was a copy, which loses the snapshots.

Three things had to stay true: an old snapshot keeps its subsets, inserts and jobs do not wait, and rows, count and request alone fix a subset.

## Options

Only the last was built. The others fell on the arithmetic here, not on a measurement.

| | Cost |
|---|---|
| Keep the count at one for each 200,000 rows, as `--from` does | Every border moves at each step, so all rows are rewritten for each 200,000 added: 5,000 times the data on the way to 2 billion |
| Let snapshots use that count over fixed files | No rewriting, but nearly every task reads two or three nodes' files, for ever. The main job would pay |
| Split only the partition that is too large | The hash is even, so all reach the limit together. And a count would no longer describe a snapshot |
| Double, by rewriting the files first and switching after | A fast writer outruns it, so the job that follows a load meets the old count and is refused. It must also catch up with the seals |
| **Double in the seal, share the files, and cut them apart later** | The rewrites add up to at most twice the data. Until they are done, a task verifies a file twice the size that it needs |

A partition is a range of hashes, so doubling the count cuts each exactly in two, from any first count. Segments are sorted by hash,
so a half is a slice. The seal needs only each half's row count, which the keys give. Every record that depends on the count says how
many splits came before it, and zero is right for all that 05bc88b wrote. So there is no migration, and one compare-and-swap is the whole split.

The limit is 250,000 and not 200,000. An import sizes its collection to just under 200,000 a partition, and the next insert would otherwise rewrite it all.

## What sharing files broke

| | Why | Now |
|---|---|---|
| Repair | It moves a segment to its partition's homes, and two partitions would pull one file back and forth | A shared file has no homes |
| Pruning | Compaction reads the snapshots' epochs only if some version is dead. An estimate of a half's versions could say "none" and prune what a snapshot needs | A half counts all of its parent's versions, which errs the safe way |
| Purges | The half with the row can be clean while its sibling still lists the parent's file | A purge waits until nothing is shared |
| Old snapshots | After a hundredfold growth, one old partition's files are the whole collection | Each part's holder picks out the rows, and only those travel |
| Large writes | One that was cut for the old count can be committed after the split | It records its count, and a half takes its slice of the parent's piece |
| Upgrades | A node of 05bc88b ignores unknown fields, so it would seal the wrong piece | No split while one is a member, and the calls have new names that it refuses |

A machine-at-a-time upgrade from 05bc88b, run once by a script on three machines with writes between the steps, kept one partition until the
last machine was done. The next seal made it 64, with every row.

In `python -m tests.faults.campaign FOLDER --seeds 11-14 --faults 20` at commit e3f1b3e, a collection grew from 1,200 rows in one partition
to 123,000 in 32 in three runs, and to 61,000 in the shortest. The 82 faults gave no violation.

Collections from 05bc88b do not split. Their records do not say whether the user chose the count, and its manual promised that it was fixed.

## A wrong guess: that more partitions were enough

With the split done, 400,000 rows of 768 were still refused under `--memory 4G`. The leaves fitted, but the tree of 3e9d062 sent any snapshot
of up to 757,000 such rows whole to its root, which then wanted 6.3 GB. With that limit lowered to 2^27 numbers, `python -m bench.growing`
gave this, for k = 100 on 8 nodes. The box was overloaded, so the times are rough.

| Rows | Partitions | Seconds to load | A job meanwhile | A job just after | A job on the first snapshot |
|---|---|---|---|---|---|
| 50,000 | 1 | | | 5.3 | |
| 400,000 | 2 | 11.3 | 13.5 | 9.2 | 3.3 |
| 800,000 | 4 | 6.9 | 13.1 | 8.5 | 2.8 |
| 1,500,000 | 8 | 9.2 | 16.2 | 26.6 | 3.0 |

The first snapshot gave the same subset each time, and the nodes held at most 3.64 GiB (PSS).

# Updating verdicts

## The problem

A week's new rows meant a whole `dedup` or `match` under a new name. In a user's trial the second dedup dropped 998 rows that the first had kept.
The aim: other verdicts stand, the annotation changes in one commit, and 1% of change costs a quarter of the whole job.

## What has changed

Every version of a row has its epoch, and an annotation records the epoch that was judged. So a join may now give, in place of stored values,
whether a row was live at both epochs. One mechanism serves three questions, and the judged snapshot need not exist any more.

| read on | joined with | finds |
|---|---|---|
| the collection | itself | new and replaced rows. For a match this is one more condition of its filter, so their vectors alone are read |
| the annotation | the collection | entries whose rows are deleted or replaced. A dedup also learns there [which representatives have gone](bugs/update-keeps-lost-representative.md) |
| the collection | an annotation that the filter reads | rows that may have begun to pass. A row with no entry there is matched again, since an erased entry leaves no trace |

## One commit

| option | why it lost, or won |
|---|---|
| Save a whole new annotation and swap the names | It writes every entry, and loses the annotation's snapshots and the jobs that pin them. Not built |
| Write nulls in place of deletes | An export would list rows that are gone. Not built |
| **A staged import into the annotation** | Deletes are its first parts and verdicts its later ones, so a replaced row's new verdict wins, and a second driver repeats nothing. Purges already reach stages |

The judged epoch was one field of the annotation. After an update, `unique@january` would then have passed for verdicts on February's rows.
So the record keeps the earlier ones for as long as a snapshot has them. The head would have been a simpler place, but an update that changes no entry makes no epoch.

## Judging new rows against kept ones

| option | why it lost, or won |
|---|---|
| Send the new rows to every partition, as a match does | Exact, but quadratic. By the match's 2 CPU s for a million rows against 10,000, it passes a whole job at about 6M rows. Not built |
| **Regions, with kept rows only at home** | Kept rows never meet each other, which is 70% of a whole job. New rows are few, so each visits up to 8 regions, of which there are only twice the root of their number |

The rows that find no kept copy then go through the whole job's own stages, with the outputs of `claim` as its partitions.
In an overfull region kept rows go to every shard. Otherwise a new pile of copies would miss the one row that covers it.

## What a match cannot spare

- The rows that it was sent are deleted when it ends. Storing them with the annotation would have given purges, backups and quotas a new kind of file, so the annotation has only their digest. At first it had their path too, [which was unsafe](bugs/annotation-names-clients-files.md).
- If the digest differs, every row is judged again. So is it under `--top`, since nothing records the rows that came next.

## Time

`python -m bench.updates`: three weeks of 1% change, with one update through each interface, and after it a whole job with `--save-as` from Python.
Three nodes share two cores of a busy Xeon with AMX; the last row ran on borrowed cores. Seconds, as Python / CLI / HTTP. The CLI's include about 1 s to start.

| job | rows | whole | update | share of the cluster's CPU time |
|---|---|---|---|---|
| dedup at 0.95 | 88,000 x 64 | 1.7 to 1.9 | 1.4 / 2.5 / 1.4 | 0.64 to 0.93 |
| | 970,000 x 64 | 13 | 3.2 / 5.0 / 3.4 | 0.24 to 0.31 |
| | 2.9M x 64 | 50 to 61 | 11 / 16 / 16 | 0.21 to 0.27 |
| dedup at 0.85 | 312,000 x 384 of real text | 12 to 16 | 3.1 / 4.3 / 3.7 | 0.21 to 0.29 |
| match against 10,000 | 88,000 x 64 | 0.9 to 1.1 | 0.7 / 2.0 / 0.9 | 0.86 to 1.4 |
| | 970,000 x 64 | 1.9 to 2.1 | 1.1 / 2.3 / 1.0 | 0.47 to 0.71 |
| | 2.9M x 64 | 5.9 to 8.1 | 2.5 / 6.3 / 5.2 | 0.39 to 0.57 |
| match against 150,000 | 530,000 x 64 | 3.9 to 5.9 | 2.1 / 3.0 / 1.9 | 0.18 to 0.22 |

A linter shared the cores during the second and third week at 2.9M. Only those rows and the last have the changes below.
Counting only the tasks, as the trace does, a dedup's update takes 0.14 to 0.23 of the whole job, and a match's 0.15 to 0.29.

**So the quarter is met only narrowly by a large dedup, and not by a match against few rows.** Two things stand in the way:

- An update of nothing takes 0.7 to 1.1 s on a million rows: three snapshots, an import's stage, its seals and its commit.
- It still reads every key two or three times, for 0.3 to 0.5 CPU s a million rows, while a whole match against 10,000 rows takes 2. The cure is to read only the segments that are
  newer than the judged epoch, and their tombstones. Merges drop tombstones, so that would need the scan as a second path.

| change | gain |
|---|---|
| Join the 1% of rows that changed, and not the 99% that did not | None that showed. I had blamed the transfer, but the time is in merging the segments' keys. It stays, as it sends less between machines |
| Centre a region's codes on 64 rows, visit 8 regions for 16, and sort slots by radix | About an eighth of the nodes' samples in a profile. The machine's noise hid it in the totals |

Three updates leave about as many rows as one whole job: 283,125 for 283,125 on the text at 0.85, and 179,601 for 179,188 at 0.7.

## Checks

On real processes, both coordinators were killed 0 to 1.6 s into ten pairs of updates, and a node with them every second time. Every annotation matched NumPy
or a whole match, and none of 90 readings beside them was a mix of old and new. A cancelled update changed nothing, but its import kept the annotation
from getting a named snapshot until the steward had discarded it. Snapshots no longer wait for a job's import.

A tester who wrote none of it found five faults, which are in [bugs/](bugs/). With their fixes a dedup's update of 966,000 rows took 0.23 to 0.29 of the whole job's CPU time, as before.
Purges at random moments of 16 runs on real processes left no byte of the rows, but never struck an update, which ends before the steward retires its snapshots.
So a test holds the update before its writes or its commit. The job is then refused, and the next update is right.

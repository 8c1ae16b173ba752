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
| the annotation | the collection | entries whose rows are deleted or replaced. Their IDs also tell a dedup which representatives have gone |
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

- The rows that it was sent are deleted when it ends. Storing them with the annotation would have given purges, backups and quotas a new kind of file, so the annotation has only their path and digest.
- If the digest differs, every row is judged again. So is it under `--top`, since nothing records the rows that came next.

## Time

`python -m bench.updates` gives the figures.

## Checks

On real processes, both coordinators were killed 0 to 1.6 s into ten pairs of updates, and a node with them every second time. Every annotation matched NumPy
or a whole match, and none of 90 readings beside them was a mix of old and new. A cancelled update changed nothing, but its import kept the annotation
from getting a named snapshot until the steward had discarded it. Snapshots no longer wait for a job's import.

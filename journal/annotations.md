# Annotations

## The problem

New scores for a collection meant sending its vectors again, and only its owner could. A job's verdicts could not feed the next job.

## A collection with no vectors

It has `dim` 0, its parent's placement key, and at first its parent's count of partitions. Either may double that later, so the ranges of hashes still nest.
Column files beside the parent's segments would have needed their own owners, snapshots, repair and backups. Storage needed three conditions changed.

A task fetches only the columns that the job names, for its own range, and joins by hash. The partition's schema is the joined one, so those columns load as nulls and are filled in. No plan knows of annotations.
A weighted, filtered `select` of 1,000 from 500,000 x 64 took 7.25, 7.26, 7.06 and 6.80 CPU s by an attribute, and in turn 7.39, 7.21, 7.03 and 6.54 by an annotation. That leaves out the holders' time, but the
seconds from submit to result were no longer either. On 10,000 rows it added 0.1 to 0.2 s to 0.5 s. Importing 500,000 scores took 0.6 to 0.8 s from Python, and 2.1 to 2.8 s by command, on shared cores.

If two sides have a column of one name, neither keeps it. With either one winning, `--weight score` would silently read the wrong scores.

## Purges

| Option | Why, or why not |
|---|---|
| Start each annotation's purge in the parent's transaction | At most 30 fit, and another team's full quota or lost file could refuse a takedown |
| Start them before the parent's | The entries that have the ID as a `representative` must be searched for, and a purge must be accepted while nodes are away |
| Erase by value, within the segments | Live rows would go without a delete, which is a second way to change a head |
| **The steward searches, and starts ordinary purges of the entries that it finds** | Chosen. IDs and references are one case, and a pile's members go a million at a time |

The search comes after the parent's snapshots are retired, and each part that a job saves compares that its snapshots exist. So no entry can come after the search.

It has three costs. An entry that is written while the purge erases may go. An annotation that is out of reach holds up that purge, and so the collection's later ones, whose snapshots then stay.
And a restore cannot hide such entries at once, so the annotation cannot be read until the resumed purge has reached it.

A kept result lies among its own collection's files in a backup, where an annotation's purge does not look. So it may not hold an annotation's columns.

## After a drop

A result kept a purged ID if what it had read was dropped first, and a dropped parent could not be purged at all, though other teams' annotations had its IDs.

| Option | Why, or why not |
|---|---|
| A drop takes the annotations and results with it | It would destroy other teams' work |
| A drop is refused while annotations exist | Any team could pin another's collection |
| A purge erases every result that outlived its source | Those are the results that cannot be computed again |
| **A job records whose IDs it may hold, and a purge searches its files. A name can be purged with no collection** | Chosen. The stand-in has no rows, so the rest is the path of a name that was made again |

The steward reads those files itself, one at a time, until it finds an ID. That is slow for the verdicts on billions of rows, but it happens only until such a job expires.

## Saving

The annotation and its import are made in one transaction. With two steps, a second driver could begin another import after the first had finished, and hold off snapshots for good.

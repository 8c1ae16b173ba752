# What may hold a purged row stays on record

Fourteen bugs of 0.7.0 had one shape. Something that could hold a row was forgotten while it still did: a removed disk, a stopped export, a link, or a file in the recovery location. The record ended by a timer, by a restore, or because another thing took its name.

The rule is now that such a thing stays on record until it is seen empty, or a person clears it. The roll carries these records, and each purge erases or names them.

## How a purge names a disk that has left

| Option | |
|---|---|
| Keep the purge open, as 0.6.0 did | The return of a disk needs no new code. But a collection may have 100 open purges, so one forgotten machine would end in refused takedowns, and each open purge costs a step in every round |
| Call it `done`, with a new field | Clients of 0.7.0 would print "gone from every node" |
| End its record, and add the departed disks when its state is read (**chosen**) | Any number of purges can pass a dead machine. Old clients see `waiting` and the node's name. The state turns `done` by itself |

The last needs the departure to outlast the disk's return, since the old files stay for the half minute of their grace. So a join no longer deletes the record. The steward does, once the unlisted files that the disk first showed are gone.

## When a disk has left

Any new disk ID under a member's name could mean a disk on a shelf. But the fault tests empty a node's folder and then require that purges end, and so would anyone who clears a scratch disk. A node therefore states its *place*: a digest of its host, its file system's ID and its path. An empty folder in the same place has been seen empty. In any other place the old disk has departed.

My first plan for a node that a person has removed was to keep its dismissal in the roll for ever. Once departures last, the opposite rule is shorter: a running node joins again only if a record invites it. That deleted the table of dismissals, its lease, and the node's guess whether it had been away.

## Links

| Option for telling one set's entries from another's | |
|---|---|
| Drop the old link at the update | Earlier snapshots and backups keep the old set's IDs for good |
| By the turn in each version's origin | It is known when the update begins, but a user's writes before and after the commit bear the same turn |
| By epoch (**chosen**) | The commit sets it, and purges already speak in epochs |

A purge passes its columns to the nodes in four kinds of order. A range rides in the column's name, as `nearest@7-12`, so none of those changed, and only `segment.naming` reads it.

Wrong guess: I ended the link at the commit's epoch. A commit spans several, and the one that it reports is the last, so the update's entries fell to the old set. The tests showed it at once.

A backup from before the update has the old link with no end. Joined with the catalog's links, it would have erased the new entries again. So a backup's link counts only up to that backup's epoch.

Only a job's own links end. A declared one stays, since the user may have said that plain files hold a collection's IDs, and would not expect to say so after each update.

## Stopped exports

Deleting the files when an export is cancelled would end resuming. So the folder stays on record, and a purge has it emptied only if the export's snapshots are gone. The purge cannot wait for ever on a revoked location or a dead store, so after one failure it names the folder and ends.

## The search

`python -m tests.search.holders SEED...` plays purges beside removed machines, swapped disks, stopped exports, late links and restores. Whenever a purge settles, it searches every disk and folder at once, and requires that each holder is named.

On 0.7.0 both of its fixed seeds fail: one on a stopped export, and one on a link that a restore took back. With the fixes, seeds 1, 2, 4, 5 and 6 were played to their ends, and kept every promise. That is a short search, since each history takes over a minute on a busy machine.

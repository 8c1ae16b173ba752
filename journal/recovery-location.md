# Purges and restores by the recovery location

## The problem

A restore deduced what had happened since its backup from whichever disks answered. No disk can prove that there was no later purge: it may have been away,
and an old image looks the same. Each round of reading found another order, and each fix added a deduction: latecomers, missed purges, missed holds, gaps.
About 18 files in bugs/ have that one cause, and two were still expected failures: purged rows were back until the disk that knew had joined,
and a purge that waited only for a node was forgotten. A restore also refused with two machines away, whatever the size of the cluster.

## What goes into the location

| Option | |
|---|---|
| Keep every purge's IDs for as long as any backup exists, and purge again at each restore | No mends. But the rows stay on the disks, and the IDs in the location |
| Rewrite the backups in the location | It cannot reach an operator's FILE that is kept elsewhere |
| One object for each purge, hold and mend, written and deleted as the catalog changes | A late write brings back what was deleted: a finished purge's list would take rows that were written since. It needs tombstones, as on the nodes |
| **The roll, under a new name each time, beside copies of the files that it names** | Chosen. It is a picture of one revision, so it is right whoever writes it and however late. The last name wins |

The roll was already right as a record. What was wrong was its place, so the reader of 0.4.0's rolls and the reader of the location are the same code.
Holds and mends are copied too, though the nodes have them: with several machines away, a restore would otherwise refuse for another backup's hold.

Four orders make it hold:

- **Commit, publish, acknowledge.** Writing the list before the commit would have a restore carry out a purge that was refused. The steward publishes before each round, so nothing is erased that no roll names.
- **List the location, then read the catalog.** Whatever was there and is not on that roll is out of date, so any coordinator may delete it. That also removes a list that a paused process writes late.
- **Write, then check the generation; take the generation, then read again.** Either the restore sees a purge that the lost catalog took, or that purge is not acknowledged.
- **No garbage is collected while a mend is unpublished.** The restore takes exactly the roll's mend, so what that needs must stay. Taking the nodes' highest mend instead would mix two histories after a restore.

A restore now also searches the backup for each unfinished purge, and leaves out the snapshots and kept results that have its rows before it writes anything.
Before, they were served until the steward's first round.

## Without a location

I first meant to write nothing on the nodes. Three things were in the way.

| | |
|---|---|
| A purge is allowed once the backups are released, and a node that was away still has the files | The restore needs a mark for each purged collection. Refusing every released backup is the bug `purge-of-another-collection-blocks-restore` |
| A backup is made with no location, the cluster gets one and purges, and the restore is run without it | The backup cannot say so. One last roll on the nodes names the location |
| The lost catalog's other backups, and its nodes | Without them every restore would keep every file |

A file of marks would have been a second format with a second reader. So a cluster with no location writes the same roll to the nodes, in 12 lines.
What went is all that tried to make that roll certain: holding new nodes back until it named them, asking for disks' IDs, and all that followed a missed roll afterwards.

**Here the design does not reach, and cannot.** Take three machines, a backup, a release and a purge. Put two disks back to images from just after the backup, and let the third be late.
That is, bit for bit, a cluster that never purged and has one dead machine. Either both restores are refused or neither is.

| Backup | With no roll in a location, a restore does without |
|---|---|
| by 0.4.0 or earlier, which purged beside kept backups | no machine. 0.4.0 allowed one, and repaired the damage when it joined |
| by 0.5.0 with no location | one machine, and says that it may miss a purge. That takes a backup that its operator has released, and old images too |

## What was deleted

LINES

A cluster that 0.4.0 restored, and whose late disk returns only after the upgrade, no longer has a missed purge made again. The changelog says to bring those nodes back first.

## Scenes that are gone

SCENES

## Wrong guesses

- That the backup needs the location's random mark. Any roll in this catalog's folder that is no older than the backup will do, since a restore that went without one leaves a gap on its own roll. The URL is kept instead, for the message.
- That a restore can list the roll's files as they are. They may be on machines that are away, so it writes them anew.

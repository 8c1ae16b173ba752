# A second reading of purges, splits, imports and backups

Random faults found none of the last faults in this code, so it was read again by a model that wrote none of it. The method: for each read that a later
commit relies on, ask what ties the two, and put a pause, a crash, a second steward or a lost catalog between them. Read whole: `steward/`, `catalog/backups.py`,
`holds.py`, `mends.py`, `jobs.py`, `coordinator/backups.py`, the path of a write from `intake.py` to `splits.py`, `imports.py`, the importer, and the end of a job.

The orders within one catalog held, but for one. Nearly all that was found lies across a restore, which the design had treated as a fresh start.

## Found

Each has a test that failed before its fix: `tests/data/test_purge_restores.py`, `test_purge_orders.py` and `tests/client/test_import_restores.py`.

| Order | What happened | Now |
|---|---|---|
| Back up, purge, lose the catalog before the backup is mended, restore | The rows were back, without a word. If it had been mended, the old files stayed for two more backups | The restore finds the purge's list of IDs on the nodes, and carries on |
| Restore, purge | It could not end: the restore kept every file on the nodes, with no owner | The restore finds each backup's hold, and the purge mends them all |
| Restore, work for a day, restore the same or an older backup, purge | The clock went back, so the day's files were above the floor. They stayed for a day, and the purge with them. Past a backup from after the first restore, for three years | The clock leaps from the latest stamp on any node |
| Cut a restore short, purge | It was accepted, and it watches only the files of its own catalog, which the rows' are not yet | Purges are refused, and wait, until the restore ends |
| A job is refused with a reason that quotes an ID | etcd's log kept it | The reason is a file of the job. Only replies to GET have it, since the others are recorded in etcd too |
| Compaction reads the heads, merges other collections for 10 s, and then takes its stamp | A purge's floor did not wait for it, so it could write the rows again after the purge had noted the stray files. That needs no pause | The stamp comes before the first read. The test checks the floor, and does not play out the leak |
| Import with a prefix, back up, restore, import other files of the same names | Backups lacked the claims, so the rows were replaced | Backups hold them |
| An importer outlasts a restore | It finished an import whose parts the catalog had lost, and reported every row | It compares the cluster's count with its own |

## After a restore

| For the purge that could not end | |
|---|---|
| Let it delete the ownerless files | One purge would cost every other backup its rows |
| Search those files | A segment does not say whose it is, and a backup cannot be mended without its hold |
| Read every blob, to find the holds | There may be 168,000 results among them |
| **Give holds a kind of their own, and a label** | Chosen, until [the roll](#a-file-on-a-node-proves-nothing). Files that no backup names now go at once. They were of no use without a catalog |

That opened a leak of its own. A purge erases up to an epoch, and a later backup has epochs that the restored collection has yet to reach. My first answer was to erase every
epoch in backups older than the purge. But a file that two layouts share is rewritten once, and a resumed purge would then have taken newer rows from the live one. So the
restored collection goes on from the latest epoch in any label, and one bound stays right everywhere.

For unfinished purges I first meant to compare stamps, to tell whether a backup came before one. That is needless: a list
on the roll is of an unfinished purge. If the backup has the purge's record and delete, the record's bound holds. If not, every version in the backup is older, and the delete is made again.

## Ruled out

| Suspicion | Why not |
|---|---|
| A sealer with an old head gives a purge too low a bound | The bound's commit compares the head |
| Compaction or a seal commits a file with the rows after they were erased | Each needs its inputs still listed, by name |
| A tombstone goes before the version under it | Segments are replaced oldest first, up to the first that is not known to be clean |
| A split between the search and the commit | Files are replaced by name and keep their flag. A shared file is searched for all the IDs, and counted only in its own partition |
| A frame or a kept job appears after the look | Both compare the snapshot, and a look that found the snapshot is followed by another |
| Two stewards, or two purges, mend one backup | The commit compares the mend. The loser's is whole only while the old files are, and so while its purge is unfinished |
| Garbage collection takes a new file that only a backup names | Holds are read after the floor |
| A backup in the making misses a purge | Its ID has a revision from before its read |
| A late `_retire` deletes a new snapshot | Names are not used again, and an automatic name has its epoch |
| Task outputs on disk | They are files without a name, which go with their job |
| A late part after an import is abandoned, or two beginnings at once | The part compares the import, and a beginning the collection |
| A purge should reach a dropped collection of the same name | Equal IDs there may be other rows, or another team's |

## A file on a node proves nothing

That reading left four orders. Three had one cause: the restore took a hold or a list that it found as proof that the catalog had it.

| Order | What happened | Now |
|---|---|---|
| A purge's list is written, the request is refused, and the catalog is lost | The restore carried it out | It is not on the roll |
| A node that was away returns with a released backup's hold, or a finished purge's list | The backup was kept again, with purged rows. The purge was made again, and took the rows written since | The same |
| Back up, purge, write the IDs again, back up, restore the first | The purge, asked for again, took the new rows and their kept results from the second | A hold's label has each unfinished purge's bound, and the results from after it |
| Two machines with one host name import one path with one prefix | The second passed for the first with mended files, and replaced its rows | An importer is also known by its kernel's boot and its folder's inode |

| To know what the catalog had | |
|---|---|
| Delete the list when its request is refused | A node may be away, and a coordinator may die first |
| Believe a file that two nodes have | With two nodes down, a restore would let a good backup's files go |
| A receipt after each purge's commit, and a tombstone for each released hold | Two more kinds of file, and the tombstones need a cap |
| **The roll: one file that names the holds and the lists, written after a commit and before its reply** | Chosen. The latest wins, by the cluster's clock |

The roll replaced the two kinds of file and a flag in the backup. It also names the holds of 0.2.0, and shows that a restored backup was released, so purges after such
restores no longer wait for an admin. With no roll, or one that is older than the backup or names a hold out of reach, a restore keeps every file as before.
Garbage collection does not wait for the roll: releasing a backup is the remedy for full disks, on which none could be written.

I first meant to give every backup that lacks a purge's delete an unlimited bound, and drop the leap in epochs. But a backup by 0.2.0 has no label, and may share a file with
the live collection, which would then lose a newer row. So a label only corrects the bound, and such a backup's epoch is read from its layout.

For the importers, comparing the parts that have landed would tell a mended file by its content. But a rival that has sent nothing yet would pass, and go on to write.

## A missing file proves nothing either

A third reading, by a model that had written none of the roll, took each file that a restore reads out of reach in turn. Nearly every fallback led towards the purged rows.

| Order | What happened | Now |
|---|---|---|
| A purge's list is on the roll, and on no running node | It was taken to have ended, and the rows came back without a word | Refused. A roll without the list is written before the list is removed, so it is out of reach |
| A node was away during a purge, and a file of the last mend is out of reach | The restore fell back to the backup's old files, on that node | It goes back by one mend, and only for a purge that it carries on |
| The latest roll is out of reach, and a returning node has one from before the backup | A finished purge was made again, and took the rows written since | A roll that is older than the backup is ignored |
| A purge waits for files of no known owner, and one of those backups is restored | The purge had deleted its list, so the rows came back | The list stays for as long as the purge waits for any backup |
| A released backup is restored from a node that was away | The rows came back | Refused, by a mark on the roll |
| A purge that had erased goes on after a restore, and a released backup is from another history | Its mark, as first written, had the time of that erasure, and let the later backup pass | A purge that goes on takes the restore's time |
| A hold is out of reach | Every file was kept, and purges exited 3 from then on | Refused until the nodes are started. `--skip-lost` does as before |
| A purge of 0.2.0's is on the roll | The restore passed over it without a word | Refused. `--skip-lost` names the collection |

| For the released backup | |
|---|---|
| Refuse every released backup | The least code. But after `catalog release`, a cluster that never purged could lose all its rows to that rule |
| Keep the list while a node is away | The IDs would stay on the nodes that answer, after exit 0 |
| Name the unfinished purges on the roll | A restore forgets those that have no list, so a second loss would bring the rows back |
| One mark for the cluster | Any team's purge would cost the others their released backups |
| A mark for each collection | It must outlast a drop, so the marks would grow without bound |
| **A mark for the first three digits of a uid** | Chosen: at most 4,096. A collision costs only a backup for which nothing was promised |

## What a restore does not know

- **Which backups have the delete of a purge by 0.2.0.** Its backups hold no purges. Making the delete again would take rows that were written since, and going on without it could
  leave live rows with no tombstone. Only the user knows which IDs are still to go.
- **Anything, if the catalog is lost before the first roll.** To 0.2.0 a hold and a list are blobs like any result. The list does not name its collection, or say whether the purge was
  accepted. The hold does not name its backup, or say whether it was released. Holds could be found by reading every blob, and their mends named by their content: a second scheme, for
  one upgrade. Without it a purge must ruin the other backups or wait for them, and it waits.

Two more were on this list: a node that has not joined, and a last roll that is out of reach. [purge.md](purge.md#nodes-that-a-restore-does-not-hear) closed them.

## The tests that had been changed

No fault test's limits or seeds were loosened. Four things had been lost, and are back: a restore of the backup without the purged rows; the format of a split
collection's records; that a new option waits for an upgrade; and a restore in the fault runs that does not first wait for the purges.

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

A copy of the location from before a purge has the same mark and a sound roll. It shows if it is older than the backup, or a node has a later mend or [a later roll](bugs/restore-trusts-old-witnesses.md).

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

At first neither was, and the restore said that it might miss a purge. Now [both are](bugs/restore-trusts-old-witnesses.md), unless the operator gives `--skip-lost`.

## What was deleted

Following missed rolls (`latecomers.py`), making purges again (`missed_purges.py`), missed holds, the arithmetic of gaps, joining rolls, and holding back new nodes.
That took 1,034 lines out of the source and put 830 in, so the net is about 200 and not the 1,300 that was hoped for, which also counted the successions.
The estimate left out publishing to the location (about 100), choosing a roll and saying why it is doubted (164), and hiding a resumed purge's rows (45).
Most of the restore is not deduction either: backups of four releases, holds of other backups, and namesakes.

A cluster that 0.4.0 restored, and whose late disk returns only after the upgrade, no longer has a missed purge made again. The changelog says to bring those nodes back first.

## Scenes that are gone

These scripts of 0.3.0's bugs can no longer set their scenes. Each test is in `tests/data/`, unless its folder is given.

| Script | Why | Test |
|---|---|---|
| `old-disk-undoes-purge` | Its coordinator has no location, so its purge is refused | `test_restore_away.py`: `test_old_disks_bring_no_purged_row_back_and_the_restore_waits_for_the_mended_files`, and `test_a_purge_goes_on_though_no_disk_has_heard_of_it[put back]` |
| `new-nodes-hide-purge` | The same | `test_restore_away.py`: `test_a_purge_goes_on_though_no_disk_has_heard_of_it[away]` |
| `outliving-coordinator-blocks-steward` | The same | `operations/test_etcd_foundings.py`: `test_a_coordinator_that_outlives_its_catalog_ends_and_writes_nothing` |
| `upgraded-empty-disks-undo-purge` | It upgrades from 0.2.0 machine by machine, which 0.5.0 does not allow | `test_restore_no_location.py`: `test_an_empty_disk_does_not_pass_for_one_whose_id_is_not_on_record` |
| `delete-wedges-collection` | It waits for a segment file for each partition, and tablets have replaced those | `test_room.py`: `test_a_delete_takes_room_for_its_keys_only` and `test_a_few_small_tombstones_free_the_large_rows_that_they_hide` |
| `drain-outruns-seal` | It waits for segments on one triple that it names, and no tablet need lie there | `test_drains.py`: `test_a_node_is_not_drained_while_a_file_for_it_can_be_committed` |

With `--recovery` added, the first (also with two old disks) and the second hold: the restore is refused, as the mended files are only on the late machines.
A cluster of the real 0.4.0 with a backup, a finished purge and an unfinished one restored without the rows of either, both when its catalog was lost before the upgrade, and after it with one disk empty.

## Wrong guesses

- That the backup needs the location's random mark. Any roll in this catalog's folder that is no older than the backup will do, since a restore that went without one leaves a gap on its own roll. The URL is kept instead, for the message.
- That a restore can list the roll's files as they are. They may be on machines that are away, so it writes them anew.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### The recovery location

Every coordinator needs the same `--recovery URL`: a folder that all of them mount, or a bucket. install.md sets it up, and `medoid up` uses `MEDOID_DIR/recovery`.
It holds the automatic backups, and tells a restore what has been purged and which catalog is the current one.
Keep it as private as the cluster, since it has the digests of tokens, and the IDs of unfinished purges. Each catalog has its own folder in it, so clusters may share a location.

| When | Then |
|---|---|
| it is out of reach, full or not mounted, or a coordinator has another | `status` is unhealthy, and names the coordinator. New purges and backups exit 3, and unfinished purges wait. Writes and jobs go on while over two thirds of the machines answer, or all but one |
| you move it | stop the coordinators, copy it whole, and start them with the new URL |
| it is lost, or you give it up | start every coordinator with the new `--recovery`, and then run `medoid catalog release`, even if no backup is kept. The earlier backups are then of no use |
| you try a restore on copies of the disks | use a copy of the location too, or the live cluster takes itself for replaced |

### Restoring

1. Stop every process. Empty the data folders of the etcd members and spares (on one box, `MEDOID_DIR/data/etcd-*`). Leave the recovery location as it is.
2. Start everything, all of this release and with the same `--recovery`, and wait until `medoid status` counts the nodes. It reports the files of another catalog.
3. Run `medoid catalog restore --latest` for the last automatic backup, or `medoid catalog restore FILE`. `medoid catalog list` shows the other automatic ones, for `--id`.

Over HTTP, `GET /v1/catalog/backups?lost=true` lists them, `GET /v1/catalog/backups/ID` returns one, and `POST /v1/catalog/restore` takes it.

A restore first checks that every file is on some node, and that it knows every purge. If the recovery location is lost, or the lost catalog had none, the disks of nearly every machine must be there.
Otherwise it says what is missing and changes nothing; `--skip-lost` restores the rest. Nodes that have not joined are listed as down, until they do or are removed.
Tokens come back only with `--with-tokens`. Revoked tokens and locations stay revoked. If `--skip-lost` tells you to ask for purges again, repeat the revocations since the backup too. What was written after the backup is left out, but unfinished purges go on.

Until the restore is finished, calls on collections wait and then exit 3, and `status` is unhealthy. An interrupted restore can be run again.
For one request window afterwards, some plain HTTP requests are refused, since they may be from before the loss.

The lost catalog's other backups are listed again, so you can start over with one of them. Your own are kept until two more (the largest `--keep` at the time) have been saved, and the automatic ones for 24 more.
After `--skip-lost`, that includes their files on machines that come back later.

With no backup to restore, `medoid catalog abandon NAME` deletes the lost catalog's files and its automatic backups. `status` gives the name.
Backups that were written with other credentials may be a running cluster's, so the command names their folder for you to empty.

### Backups

A backup's own file never changes, and no other row loses its backup. The purge writes the nodes' files for each kept backup again,
and records that in a *mend*. A restore gives what the purge would have left at the time of the backup.

The cluster keeps a *roll* in its recovery location. The roll names the kept backups, their mends,
the unfinished purges and the nodes. A purge is acknowledged only once the roll and its list of IDs are there. The list stays until every backup has lost the rows.

A restore goes by the roll. So any number of machines may be away, empty or put back to old images, as long as every file has a copy and two machines run.
Unfinished purges go on, and no call returns their rows in between. Never put back an older copy of the location while the location itself exists.

Where a restore cannot rule out that purged rows would come back, it changes nothing and says why:

| `restore` refuses | With `--skip-lost` it |
|---|---|
| a released backup, if one of its collections has been purged since | leaves that collection out |
| if the recovery location is empty, another cluster's or an older copy, or its roll is damaged. It also refuses a backup from before such a restore | applies the mends that the nodes have, keeps every file, and names every collection. Ask again for the purges since the backup |
| to end a purge whose list is lost | names the collection, and so does `medoid status`, until you purge or drop it |

#### Without a recovery location

Up to release 0.6.0 a cluster could run without one, and then kept its roll on the nodes. Its backups still restore.
A disk that is away may have a later one, so a restore refuses in more cases:

| `restore` also refuses | With `--skip-lost` it |
|---|---|
| while the disks of more than one machine, and of more than a sixteenth of them, are away or empty. All must be there if the cluster has under five machines, has just changed its members, or lost its catalog under 0.5.0 | keeps every file, and names every collection. Ask again for the purges since the backup |
| if the last roll or a mend has no sound copy within reach, or an earlier restore missed a roll that tells of a purge | the same |
| while no running node lists the files of some kept backup | keeps every file |

If a disk joins after such a restore and knows of a later purge, `medoid status` names the collection until you ask for a purge of it.

# Automatic backups, and the recovery location that holds them

## The problem

Losing two etcd disks loses the catalog, and without it the nodes' files are useless. Up to 0.4.0 the only protection was a `medoid catalog backup` that somebody had to schedule.
The [recovery location](../docs/recovery.md#the-recovery-location) was needed for purges and [generations](generations.md) anyway, so the cluster now has somewhere to put backups.

## Decisions

| Question | Option | Outcome |
|---|---|---|
| What is an automatic backup? | A format of its own | Every path of purge, repair and restore would have two cases |
| | An ordinary backup with one flag in the ledger | Chosen. A saved backup counts only against those of its own kind, so 24 a day cannot push out an operator's weekly one |
| How many are kept? | A day's | Each holds files. Deleted rows, and every segment that compaction has replaced, would stay on the disks for a day |
| | Two | Chosen: the last, and a spare. Room is freed within two hours, or at once by `catalog release --automatic`. They guard against a lost catalog, and the operator's own against mistakes |
| And after a restore? | Two more | A restore of the wrong one would destroy the right one in two hours |
| | 24 more | Chosen |
| When is the first made? | At the start | It would be of an empty catalog. After a restore it would be the newest, and `--latest` would then pick it when starting over |
| | After one hour of the cluster's clock | Chosen. That clock does not run while the cluster is down, so a laptop's cluster is not backed up at each `up` |
| Which is the latest? | By ID, or by the time of day | IDs are revisions, which start again after a restore, and machines' clocks differ |
| | By the cluster's clock, which starts the file's name | Chosen. A restore moves it forward |
| A backup fails | Leave its hold, as for an operator's | With a retry each minute, the 100 holds that the ledger allows would soon all be keeping files |
| | Release it at once | Chosen. Of those that were stored but lack files, the last stays, beside the last two whole ones. The wait doubles from 1 to 10 minutes |

**An empty catalog cannot push out the lost one's backups**, for two separate reasons. It writes only to the folder of its own name, and it makes no backup while the nodes hold another catalog's rows.
`--latest` looks only at catalogs whose rows the nodes hold, so it never picks an empty one's, or another cluster's.

## Telling the location from an empty folder

A disk that is not mounted, a mistyped URL and a missing bucket all read as "no files", which a restore would take for "no purges". So each catalog's folder has a random mark, and the catalog records it.
A coordinator that does not find the mark does no work that needs the location, and says so through etcd, so that `status` names it whichever coordinator is asked.

| A location is lost for good | Outcome |
|---|---|
| Adopt whatever the coordinators now agree on | A mount that is missing everywhere would silently start a second history |
| A command of its own | One more thing in three interfaces |
| Adopt it once they all agree and no backup is kept | Chosen. `catalog release` is the consent, and it says what is really being given up |

## Tried against an S3 server

SeaweedFS 4.18 on loopback, with s3fs 2027.1.0, three nodes and `--backup-every 5`:

| Step | Result |
|---|---|
| 30 exclusive creates of one name at once | one won |
| The server is paused | an insert took 0.02 s and a new collection 2.05 s. `status` named the location, and was healthy again afterwards |
| `restore --latest` on other etcd members | every row |
| The lost members return, with all nodes down | a new token was refused, from the first answer on |

GCS and SFTP were not tried.

## Tried under load

One run by hand, with `--backup-every 3`, three writers, and six kills of coordinators, nodes and an etcd member. Two backups and two files were left, and no request failed.
After the catalog was lost, `restore --latest` had all of the 2,389 acknowledged writes.

## Wrong guesses

- **That s3fs raises `FileExistsError` for a taken name**, as fsspec's interface says. Here it raised `OSError(EINVAL)`, so the loser of a race saw a location "out of reach". Now any refusal counts as "taken" if the name exists.
- **That fsspec would do for a folder too.** Its local files are not synced, its exclusive create is a check and then a write, and the files get the umask's mode. A backup has the digests of tokens.
- **That `asyncio.to_thread` would do.** A dead mount would fill the pool that also decodes requests, and keep the process from exiting. The location has its own threads, 32 at most.
- **That drafts can be swept hourly.** The draft of a purge's list has IDs, and would outlive the purge. Deleting a file now deletes its drafts.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Automatic backups

The cluster backs its catalog up after each hour for which it has run (`--backup-every`), and keeps the last two whole backups.
So the room of deleted rows and dropped collections is freed up to two hours later. `medoid catalog release --automatic` frees it now, and leaves your own backups.

A failed backup releases none. It is tried again after 1 to 10 minutes, and `status` is unhealthy until one succeeds.
None is made while the nodes hold a lost catalog's rows.

### Your own backups

To go further back, or to have a backup outside the recovery location:

```sh
medoid catalog backup catalog.json     # daily, say; keep it off the cluster
```

It is kept until two more of your own (its `--keep`) have been saved, or until `medoid catalog release`. Automatic backups do not count.

| When | `backup` |
|---|---|
| the file holds an earlier backup | moves that to `FILE.ID`, and deletes it once it is no longer usable |
| the file holds another catalog's backup, or anything else | leaves it, and exits 2 |
| the nodes hold another catalog's files | makes no backup, and exits 2 |
| a file that the catalog lists is on no running node | writes the backup, keeps all earlier ones, and exits 3 |
| the file is a link | writes to what it points to |
| it fails on the way | releases nothing |

A backup that is made during an outage that leaves two machines, or before the writes of that outage are repaired, releases no whole backup from a time without one.
That holds for yours and for the automatic ones. If the two machines' disks are then lost, restore one from before the outage.

Over HTTP, `POST /v1/catalog/backups` returns the backup. Once it is stored, `POST /v1/catalog/backups/ID/saved` with
its `.record.backup.id`. Until then, a repeat of the request gets the same backup. The last 100 that are never reported as saved are kept, and so are the last 100 saved ones that lack files.

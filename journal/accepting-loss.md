# Accepting a loss

## The problem

On twelve machines with 24 partitions, the three holders of one segment were killed and removed. An insert of 5,000 rows was then
acknowledged, and no snapshot could be made in 120 s, or ever: a seal needs the keys of every older segment, and nothing could give one up.
`status` said only how many files had no copy within reach. One lost batch did the same, since batches are sealed in order.
With the change the same scene ends in a snapshot of exactly the 5,000 rows, 12 s after the cluster was started.

Taking the file out of the list is easy. The hard part is that a segment or batch also *hides* things. Without it, a deleted row is back and a
replaced row has its old vector, and nothing looks wrong.

No option below was built twice; the numbers for those that were not chosen are worked out, not measured.

This is the design of 0.5.0. Release 0.6.0 revised it for [segments](bugs/lost-segment-takes-sound-rows.md), [large writes](bugs/lost-large-write-serves-replaced-rows.md),
[silent nodes](bugs/silent-node-refuses-accept-loss.md), [layouts](bugs/lost-layout-after-restore-drops-all.md) and [receipts](bugs/lost-write-acknowledged-after-restore.md).

## When a file counts as lost

| Option | Why not, or why |
|---|---|
| Its listed holders are all removed | Misses emptied disks and rot. Also wrong the other way: a node that was silent for 60 s is struck off as a holder and still has the file |
| No node shows it, and no listed holder is silent | Chosen for `status` and for refusing writes. It is undone by itself if a copy turns up |
| The same, and no node at all is silent | Chosen for giving the file up, which cannot be undone. The price is that an unrelated dead node must be removed first |

A refusal of writes is one record, `blocked/<uid>/`, which each commit compares, so it costs no trip to etcd. It is written under a compare of the head and
the batch that were surveyed. A batch's copies are deleted the moment it is sealed, so a survey under load does see listed files with no copy.

## A lost segment above older ones

| Option | Rows that go | |
|---|---|---|
| Keep the older rows | only the segment's | Serves deleted rows. No |
| Drop the whole partition | all of it | Also takes newer rows, which are certainly right |
| Drop the older segments | the older rows | Also ends every older snapshot, though those are whole |
| Tombstones for the older rows that nothing newer has touched | the older rows | Chosen. Older snapshots stay, and the dropped rows can be read from them |
| Keep each segment's killed IDs in the layout | only the outdated ones | Every seal writes the layout again, so it must stay small |

One proof keeps the older rows in the commonest case. The layout knows the partition's true count R and the lost segments' versions L, and the
survivors give R'. Each ID adds at most 1 to R - R', and only by a lost version. An ID whose surviving row is outdated has a lost version and adds 0 or -1.
So R - R' = L proves that no survivor is outdated. For a file that partitions share, the sums run over all that list it.
In the tests an append of about 20 rows above 3,000 loses only itself, while a delete of 1,000 costs all that are older.
The first idea was the head's count of rows that ever died. One delete anywhere in the collection spoils it, and 0.3.0 set it back.

While a purge is unfinished the older segments go after all. Its tombstone may be in the lost file, and a new one, in a later epoch than the purge reaches, would keep the ID.
A purge whose delete had failed to seal was also bound to the epoch that the acceptance now takes, so it is unbound in the same transaction.

The head has one checksum for the whole collection, so every partition's keys are read again, on its own nodes. Repair changes the layout every few seconds after a loss,
so the result is applied to whatever layout of the same epoch is current. A compare of the surveyed head would never hold in a large collection.

## A lost batch

Its IDs are spread over all partitions, so dropping what is in doubt means dropping the collection.

| Option | Cost for each write | After a loss |
|---|---|---|
| Say that older rows may be back | none | Deleted rows are served, and nobody can tell which |
| A second file with the IDs, on other machines | three more syncs | Exact |
| The IDs in etcd | large, and a purge cannot reach etcd's log | Exact |
| A Bloom filter in etcd, 32 bits an ID, 8 probes | 4 bytes an ID | Takes 6 in a million other rows, and every partition must be searched |
| The top 32 bits of each hash in etcd | 4 bytes an ID | Takes n in 4 billion other rows, and names the partitions. Chosen |

The fingerprints have a record of their own, since every coordinator reads the batches twice a second. They are left out above 32,768 inserted or 100,000 deleted IDs,
and for large writes while 64 MiB wait, so that a bulk load or a stalled seal cannot fill etcd. Such a write is named instead. Imports need none: the part is sent again.
A purge's delete has none, for it must leave no sign. The fingerprint of an earlier insert can stay in etcd's log, where it confirms a guessed ID; a receipt's digest already did so for a guessed request.
The cost of the extra record to an insert's latency was not measured.

All earlier batches are sealed first, and a delete of the matching rows then takes the lost batch's key. So it keeps its place in the order of commits, and a later write of the same ID wins.

Two things would have lost rows silently. An importer that waits in `finish` would have finished without its part, so the import lists its lost parts, and cannot finish until they are back.
At first the mark ended when the import was begun again. The first importer could then finish before the second had sent the part.
And a write that is sent again under its old request ID would have been acknowledged from its receipt, so a receipt older than a loss now gives a refusal.
A restore brings receipts back without that mark, for one request window.

After a lost segment an import starts over under a new number. Sending its parts again looked enough, but a part is outranked by its own older version, even under a tombstone.

## A lost layout

The segments' names tell their collection, but the disks also have replaced files and those of failed seals. Each partition takes the newest file, then each time the
one that reaches furthest back, and the result counts only if it has the head's rows and checksum.
That first guess [failed beside a backup](bugs/lost-layout-beside-backup.md), so a partition now tries others until it has the manifest's count. Each snapshot is checked against its own digest.
If a segment was lost too, nothing could be proven at first, and all sealed rows went. The layout now has a checksum for each partition, and the head 32 bits of each,
or of each of 1,024 runs of them. So only the partitions whose checksum is wrong go, by tombstones, and a snapshot from before the lost segment stays.
The first plan put the checksums in the manifest. But whatever takes five copies of the layout may take the manifest too, and the head is in etcd.
A count alone would not do: without a segment that only replaced rows, the counts are right and the vectors old. The head grows by at most 5.5 kB.
A collection from 0.4.0 gets its checksums from the migration, or from its next seal if that comes first. Until then it has only the one proof.
The case is rare, since a layout has five copies and the steward writes it again from memory as soon as none is within reach.

## Old snapshots

A mark on the snapshot was the first plan. Retiring it, as a purge does, is better: a later purge cannot tell whether a damaged snapshot held a row,
and it already erases the results and frames of any snapshot that is gone.

## Not settled

With three test clusters on three cores of a machine at a load of 250, two calls of `status` ran into the 8 s limit of their check. In 120 calls
on one cluster, before and after accepting a loss, the median was 0.38 s and the worst 1.2 s. The cause was not found.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### What status says

`medoid status` names each collection that has files with no copy within reach, and how many rows depend on them.
With `--json`, and in `Client.status()`, the list `losses` has the same facts.

| `state` | Means | Writes to the collection | What to do |
|---|---|---|---|
| `out-of-reach` | a node that held the file is silent | go on, and are sealed when it is back | start the node. If it is gone for good, run `medoid nodes remove NAME` |
| `lost` | each node that held the file is removed or answers without a sound copy, and no other node shows one | are refused with status 409 (exit 2), if a seal needs the file | bring a disk with the file back, or accept the loss |

Each entry has `collection`, `uid`, `files`, `rows` (at most, of `of_rows`), the unsealed `writes` with their `written_rows`, the `jobs`, and the `silent` nodes.
Small writes that were committed together count as one.

Writes are refused from the moment that `nodes remove`, `status` or the steward has seen the loss. They resume by themselves once all that a seal needs is within reach again:
a removed node that is started again joins with its files. A manifest or a frame is made again without anyone's say, and so is a layout that the steward has in memory.

### Fallbacks

Rows that had three copies outlive two lost disks, also if they were sealed or merged while the third machine was away: that machine keeps the replaced files.
If the lost files held only such rows, the steward makes them again by itself, and every snapshot is whole.

If they also held writes that were stored with two copies, accept the loss. Only those writes go, unless repair had copied them, with the older rows that they replaced or deleted, and the snapshots that had them.
The catalog notes the IDs of up to 524,288 such rows, and 65,536 for one seal. Only the second limit applies to a purge. Past that it takes `--keep-outdated`, as for an unsealed write. Even then, no older row comes back that the lost segment's list names.
A purge of that time ends unfinished, and must be asked for again.

### Accepting a loss

```sh
medoid collection accept-loss images          # needs an admin's token; takes --json
```

In Python it is `client.accept_loss(name)` or `collection.accept_loss()`, and over HTTP `POST /v1/collections/{collection}/accept-loss`.
It gives up the collection's lost files, says what went, and cannot be undone: a disk that comes back later changes nothing.
Until then, `read_rows(snapshot, partition)` can still rescue the other partitions of an old snapshot.
The lost results of a dropped collection are named and given up under the name that it had.

It is refused while a silent node may have a copy: one that holds the file, a fallback, a spare or a list of outdated rows, or that was silent when repair gave its place to another.
Any silent node counts if a lost layout's segments cannot all be found.
If it is cut short, run it again. A repeat changes nothing, and shows the last report with `earlier` set. A late copy of a request is not carried out
if a node has been removed or has started since.

A lost file may have deleted or replaced older rows, and those do not come back. Each lost file is judged by itself.

| Lost file | What goes |
|---|---|
| a segment, also one of the tail | its rows, and the older rows that it replaced or deleted |
| the same, if their IDs are not known | its rows, and the older rows of its tablet that no later write has touched. The older rows stay if the counts prove that the segment only added rows, or if a fallback has them |
| an unsealed insert or delete | the write, and the older rows with its IDs |
| the same, if its IDs are not known | the write alone, and only with `--keep-outdated` (`keep_outdated` in Python and over HTTP). Rows that it deleted or replaced are there as before: the report says so, and `status` notes it from then on |
| the delete of a purge | nothing: it is made again from the purge's list |
| a purge's list of IDs | the purge ends unfinished, and must be asked for again |
| a part or a segment of an unfinished import | all that the import has staged, and none of the collection's rows. When it is run again, it keeps its turn and sends every part |
| a layout | nothing. Its spare takes its place, or else it is worked out from the segments on the disks |
| a layout together with its spare and a segment | sealed rows in each partition that the segment had rows of, and the tail may have some of every one. If it is among the last 32 and no row was replaced or deleted from then on, the older rows stay. Otherwise all go. Past 1,024 partitions they go in runs of up to 16 |
| a job's result | the job becomes a refused one. The same request can be run again |
| another file of a job | the job keeps its result, and is no longer repeatable |

The IDs are known by 32 bits of their hashes. So a lost write of n IDs also takes about n in every 4 billion other rows, and so does a lost segment of a seal that outdated n.

- For an unsealed write these are in the catalog or, if they are many, in a file with five copies. They are not known if that file is lost too,
  or for a large write that an earlier release took in.
- For a segment they are in the layout, until it is merged into its tablet's oldest. Outside the tail a layout has room for 524,288, and 256 more for each tablet. Beyond that, the longest lists are in files with five copies.
  The steward works out any list that is lacking, as after an upgrade or a restore. So they are not known only if the segment is lost before that, or together with its list.

Each layout has a spare, which is written with it. It is in the catalog if it packs into 16 KiB, and otherwise in a file with five copies, on other machines where there are any.

### Afterwards

- A snapshot that needs a lost segment is retired: reading it, or a job on it, is refused with the cause. A job that was running on it gives up with exit 3.
  Finished results stay readable until they expire, but cannot be repeated or newly kept, and their `repeatable` is false. Any later purge of the collection treats them as if their snapshot had held its rows.
  Earlier snapshots stay whole, with the older rows that were dropped, unless a purge was unfinished.
- An unfinished import of a collection that lost rows cannot be resumed, since it may have had to give way to them. Abandon it and import again. That writes all its rows anew, also those that were changed, deleted or purged since.
- Send the lost rows again with new request IDs. A write whose ID was used before the loss is refused, since its rows may be among the lost.
- A backup that needs a lost file cannot restore that collection. It keeps `status` unhealthy, and may hold up a purge, until it is released.

### Beyond the table of faults

These take more failures at once than the promises cover, or an admin's wrong word.

- While only two machines can take files, new files have two copies, and the third machine keeps the files that they replaced. It gives those up early if nothing else makes room on its disk, or if it is full or slow and a purge is waiting for it. If both other disks are then lost before the repair has ended, those rows are lost.
- After a purge during such an outage, the rows that were written in the outage may count as having two copies until their whole collection has been repaired.
- When a lost segment is given up, `accept-loss` also removes the older rows that it had replaced or deleted. If the list of those rows is lost too, it removes all the older rows of that tablet that no later write has touched, so that no deleted row comes back. That happens only if all five copies of the list are lost as well, or both the layout and its spare, or if the segment is lost just after a restore or an upgrade from 0.5.0.
- The catalog can lose its last writes if, after a power cut, one etcd member stays away and two other etcd machines come back with old copies of their disks.
- A purge during an outage that leaves two machines rewrites its collection in every backup, and the new files have two copies until the repair. If both of those disks are lost before then, no backup restores that collection.
- `--stopped` and `--not-restored` are your word that the other catalog cannot run. If that word is wrong, a lost catalog can acknowledge writes on machines that were never told of its restore, and the restored catalog never sees those writes.

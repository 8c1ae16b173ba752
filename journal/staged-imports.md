# Imports: one turn, one commit

## The problem

Up to 0.6.0 an import's parts went straight into the collection. So an import that stopped had changed some rows, and every later
import, purge and rerun had to reckon with those. Each fix added a rule: ranks between imports, *excerpts* and *repeats*, reruns that
began again "out of turn", transfers that waited for their twins, imports that closed earlier ones, half-written marks and half-saved
annotations. The code for imports doubled between 0.5.0 and 0.6.0, and four faults were still known:

- A client that was slow to examine its files got its rank late, and undid an import that had started after it.
- After a failed import, `--skip-known` kept the failed import's rows in place of a later file's corrections.
- An import that ended closed a running import of the same paths.
- An annotation's import wrote a purged ID into `representative`.

The first three have one cause: an unfinished import had effects. We removed that cause.

## The rule

A collection's rows are what its finished imports, inserts and deletes give if they are run one by one, in the order in which they
started. An unfinished import changes nothing.

1. **Turn.** Before any file is opened, one transaction gives the import the next number. Every later insert and delete bears the
   last number in `$origin`. If the collection does not exist yet, its uid and the count wait under its name.
2. **Stage.** Parts go through the ordinary intake and seals into a hidden collection with the same tablets and homes. So repair,
   quotas and garbage needed no new code.
3. **Commit.** Each tablet compares the staged keys with its own, and copies its later versions into a *patch*. One transaction
   lists the staged segments and the patches in the collection's layout. No staged row is written again.

## Options

| Option | Why not |
|---|---|
| Order by commit, as Iceberg and Lance do | An import of several hours would undo the corrections and deletes made meanwhile |
| Stage, and then write the rows again into the collection | It doubles the writes, and 3 TB would need twice the room |
| Have every reader compare turns instead of epochs | Every scan would pay for it, and so would purges and losses, which reason by epochs. A patch costs only the rows that clash |
| Give all staged files the commit's one epoch, as the first design did | Lost layouts, lost segments and fallbacks all rest on a tablet's segments having disjoint ranges of epochs. So a file gets a `shift` instead, the stage's epochs become consecutive epochs of the collection, and the head jumps over them. No snapshot can name one in between |
| Count a stage's epochs from 0 | After a lost layout its files would pass for the collection's own, even those of an abandoned import. From 2^31 they pass for nothing unless the head has their import's shift |
| Count the new rows at the commit | The stage has counted them already. The nodes look only at the IDs that both sides have, and a tablet with no rows is not asked at all |

## Where we left the first design

- **A backup keeps the turn and the bars,** although it has no stage. The first design made a rerun after a restore a new import, which
  would have undone the writes and purges that the backup has. Keeping the record cost nothing, since 0.6.0 already saved it. A stage that
  has lost a file is treated in the same way, so `lost_parts` went. A lost *write* still stops the import, which could no longer give way to it.
- **A mended rerun lifts the refusal of named snapshots.** With "no import closes another", the commonest repair (mend the file, run the
  command again, name a snapshot) would have been refused because of the first run. The commit marks earlier imports of the same paths
  as `superseded`. They stay open, since one may only be slow.
- **`--save-as` creates its annotation in the commit.** Staging alone would have left an empty annotation after a failed job, and with it
  the rules for half-saved ones.
- **Claims on `--id-from-path` are made when the import begins,** and go with `abandon`. At the commit, a second loading machine would learn of a
  clash only after it had sent all its rows. An import whose IDs a later one has taken needs no flag now: its rows give way.
- **A stage has no fallback.** Its rows do not count yet. The commit's epochs count as a write with unknown IDs for the collection's own fallback.
- **A purge's delete bears no turn.** Otherwise it would leave tombstones for absent IDs, and count them as matched. Its bar keeps imports out.

## Purges

A purge never waits for an import. Its commit bars its IDs from every turn that is open, and the steward rewrites the stages. That
replaced the check of gaps between parts, the refusal that came with it, and the pause of all parts while a purge started.

- An entry that names a purged row becomes a delete, and is not just left out. Otherwise the entry that it would have replaced survives.
- A column of IDs has whatever type its spelling suggested, so a bar of values has a digest of each reading: text, float, time and boolean.
- A purge erases only versions from before its delete, and a commit gives staged rows later epochs. So a commit first erases its own stage for
  each purge whose delete is sealed. One that is not sealed yet comes after the commit, and finds the rows as any others.

## The upgrade

0.6.0 would take an insert's origin for a part, and would not shift epochs. So imports and `--save-as` wait for the upgrade's end, and writes bear
a turn only once their collection's record has one. Imports of 0.6.0 go on through its own coordinators until then, and migration then
abandons what is left. We kept the ranking of excerpts and repeats in `storage/writes.py`, since batches of 0.6.0 may wait to be sealed
in any stored folder. Nothing writes those flags any more.

## Traps that we met

- The survey read the heads and then the collections. A commit in between made the staged files look unlisted. Only the grace of 30 s would
  have saved them, so both are now read at one revision.
- The sealer's lock passed for one's own whenever the coordinator held it. A commit holds it beside that coordinator's seals, so there is a local lock too.
- A client whose transfer is refused reads the files itself. With a new turn for that, the slow client's bug would have come back. So the client
  takes the turn, and hands it to the transfer.
- A purge's epoch could also hold the tombstone of a later delete, which the purge then erased. An earlier import would have brought that row back.
  A test found it. Batches that bear a turn now stay out of a purge's epoch.
- A later `--replace` that has to search for a file's rows finds no staged ones. The tester's model showed a slow import's rows past the end of the
  later file. Such a slow import is now refused at its commit.
- A turn keeps the keys of all later deletes, about 41 bytes a copy. So a team that had met its quota deleted 124,000 small rows and was still refused
  (`refused-import-blocks-freeing-quota`). A client now gives up a refused import that has staged nothing, as the nodes did. If it has staged something, those keys stay.

## Speed and room

`bench.importing` with 1 GB and 4 nodes on 5 cores of a busy machine, in turns with 0.6.0. The peak is the disks' most, over what the import leaves.

| Readers | 0.6.0, s | Staged, s | 0.6.0, peak | Staged, peak |
|---|---|---|---|---|
| The nodes | 23.0, 26.5 | 19.2, 20.5 | 1.06, 1.08 | 1.10, 1.08 |
| One client | 16.7 | 17.3 | 1.21 | 1.22 |
| Four clients, each stage with a backlog of its own | 24.1, 16.3, 18.9 | 27.9, 21.0 | 1.19 to 1.21 | 1.41, 1.40 |
| Four clients, one backlog, all sealed together | 16.0 | 29.3, 21.4, 20.0 | 1.21 | 1.26 to 1.33 |
| Four clients, one backlog, the fullest sealed first (kept) | 16.4 | 17.9, 18.0 | 1.22 | 1.39, 1.50 |

The first two rows were timed before the last change to the backlog. Several importers cost more than before in two ways. Their commits go one by one, which took 0.2 to 0.9 s each.
And each seals its own rest as it finishes, so up to three epochs can be on the disks twice, where one was. That bound does not grow with the
importers, as it did while each stage had its own backlog. At 1 GB three epochs are most of the data. Nothing larger was timed.

## Not done: the slow tail

*It has since been done, and the timing above repeated: see [many-parts.md](many-parts.md).*

Parts are still addressed by feed, so `transfers/pace.py` stays: without it one stalled node would hold an import up. The driver now logs a transfer's
five slowest reads and seals, so the next large run can show the cause.

## Tests that went with their behaviour

| Gone | In its place |
|---|---|
| A purge is refused while a lower part is missing, and parts wait for a purge (`tests/data/test_purge_imports.py`) | The purge goes ahead, the missing part brings nothing back, and a purge in the middle of a commit leaves no byte |
| A half-saved annotation refuses writes (`tests/data/test_saving.py`) | A failed job leaves no annotation and no stage. `tests/data/test_migration.py` has the refusal for one that 0.6.0 left |
| A lost delete of an import spares a later import's rows (`tests/data/test_fallback_races.py`) | Such a delete is staged. No fallback brings back the rows that a lost import had replaced |
| Migration erases passwords from imports | It abandons those imports, and the test looks for the password in the whole catalog |
| A stored import of an earlier release resumes (`tests/golden/`) | It is abandoned, is named, and keeps its rows |

Three testers' scripts have no scene now, since each waits to see an unfinished import's effect.

| Script | Test in its place |
|---|---|
| `replace-deletes-again-after-failover` | `test_the_deletes_of_a_replacement_are_made_once` |
| `save-as-drops-imported-entries` | `test_a_job_replaces_no_collection_that_took_the_name_while_it_saved` |
| `failed-save-blocks-job-of-same-id` | `test_a_job_that_is_cancelled_late_keeps_no_name` |

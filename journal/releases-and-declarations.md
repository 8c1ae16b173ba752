# Releases, the gate, and declarations

The next changes add tables, kinds of file and kinds of write. In 0.4.0 each of those could go wrong without any test noticing:

- A process was known only by its algorithm's version. The stored format could not change unless the subsets did.
- A batch with no vector column *was* a delete. Rows that only set attributes would have been sealed as deletes.
- A backup knew its tables from three lists, and a purge knew the files that hold rows from a tuple. A new table would have been lost in a restore, and a new kind of file would have kept purged rows.
- Every write path had a branch for a process of 0.1.0 to 0.3.0, which each new feature would have had to honour.

All four were found by reading, before anything was built on them.

## How a node's release reaches the catalog

A coordinator of 0.4.0 converts a node's join to its own record type, and so drops a field that it does not know.

| Option | |
|---|---|
| A key of its own beside the node's record | Rejected. A coordinator of 0.4.0 would leave it in place when the node goes back, and the gate would open beside an old node |
| A field in the record | Chosen. Being dropped errs on the safe side: the node then counts as 0.4.0 |
| The node notices the loss and joins again | It asks only every 5 to 15 s. An operator who has just upgraded the last machine would be told that an earlier release still runs. Kept only for a record that a coordinator writes after the gate |
| The gate asks the nodes that are on record as old | Chosen. It asks only once all coordinators are new, and a node that says no only every 10 s |

The record is read before the question and compared after it, since a process that goes back writes the record when it joins.
The first draft remembered a node's "no" for ever. But any error looks like that "no", and one passing error would have held the gate until the coordinator restarted.

## Shutting 0.4.0 out

The gate is one transaction. It compares the nodes' records, the coordinators' announcements, the clock and the least release, and writes the last two in format 5.

- **0.4.0 compares `least-release` with the algorithm's version.** Had the number 5 been readable, it would have refused every new node whose algorithm was still 4, with an error that a node does not take to another coordinator.
  In format 5 it cannot read the record at all, so the node turns to the next one.
- **The clock changes its format in the same transaction.** In 0.4.0 it changed at the next tick, up to a second after the gate had opened.
- **A shut-out 0.4.0 could still have become the steward.** Its claim reads no record, and its tick then fails on the clock: the cluster's time would have stood still, with no repair and no expiry.
  A third key for the election would have worked, as the second did against 0.3.0. But 0.4.0 already requires that the key `steward` has no lease. So the gate gives it one of 285 years, and the election keeps its key.

A coordinator tries the gate every second, where 0.4.0 tried it at the first seal. So a new cluster has passed before its first request. That broke the check that 0.3.0 refuses format 4, which had
borrowed an unused cluster of the new release: 0.3.0 refused the clock, and where the check overwrote the clock, it never collected garbage, as it could not become the steward. That cluster is now started by 0.3.0.

## A batch's kind

The kind comes from the request (`IdsToDelete`), never from the columns. It is in the Arrow schema of the file, which is section 0 and so comes with every piece that a node pulls. The file is at version 3 and the record at format 5.
Putting it only in the record would have needed a field in each order to seal, and a node that ignored the field would have guessed. Before the gate a batch states nothing, and only then is "no vector" read as a delete.
Rows with no vector are refused both at the intake and at the seal, until something gives them a meaning.

## Declarations

`Table` takes a required `InBackup`. Three values were planned: saved, rebuilt, dropped. Nine prefixes did not fit: only kept jobs are saved, only sealed purges, and heads are rewritten. Hooks for each would have been
longer than the code that they replaced, so those are `SAVED_APART`. Seven tables are saved by their declaration alone.

A new saved table goes into a backup under its prefix, and makes the file format 5, since 0.4.0 would pass over an unknown field and restore without it. The seven keep their old fields, so a backup with nothing new still opens in 0.4.0.
The first draft refused an unknown prefix when the file was decoded. The command line decodes backups too, without having loaded the coordinator's tables, so the check is in the restore.

Thirteen prefixes had no `Table` at all. A test now holds every key of a used cluster against the declarations. A file's kind is checked when its name is made, and a purge suspects a kind that it does not know.

## No more running beside 0.1.0 to 0.3.0

The rule is to stop everything first. But 0.4.0's manual told operators to roll from 0.3.0, and some will.

| When a new coordinator meets a running 0.3.0 | |
|---|---|
| Trust the manual | A node of 0.3.0 would be sent orders that it misreads |
| Shut it out at once | No data is lost, but one mistaken restart takes the cluster down, with no way back |
| End with the reason, and shut it out only once none answers | Chosen. The old cluster goes on. A node of such a release also counts as down, so nothing reaches it in the moment before the check |

Segments are now always written in format 2's way, also by a purge of an old one. The order still carries `ragged`, since a node of 0.4.0 reads it. The code that works out whether an unfinished job of 0.2.0 had asked for `auto` stays:
such a job is stored data, which a stopped cluster can hold.

**One migration** replaces two loops that scanned all imports every 10 s and all layouts every 5 s, for ever. Its mark names the release and the catalog, and must be newer than the record of the last restore.
The loop over layouts had a second job, which was easy to miss: it gave each *new* collection an empty note, without which one unreadable layout stalls the purges of all others. Reading "no note" as "no old segments" would have
let garbage collection delete a live segment whenever that was wrong. So a missing note still means doubt, and creating a collection writes the empty one.

`experiments/central_rows.patch` (commit 1069480) and `experiments/scheduling_switches.patch` (commit 9057c10) no longer applied, and are deleted. Both are also in 39f6e63.

## What the checks with the real releases showed

- Status by a shut-out 0.4.0 does not name the format. It stops at "no node runs the algorithm", since the algorithm is now 5. Its requests do name it.
- The first rolling check sent 0.4.0's purge to a list of coordinators. The client picked an upgraded one, which refuses a purge until the end. It now goes to the old one alone.
- With four clusters on three cores, the check after a kill missed its 12 jobs in 180 s. Jobs kept being answered, and 0.4.0 had fallen from 20 to 9 a minute before the kill. Run at most two of these on three cores.
- On three cores each, the check after a kill from 0.4.0 then passed, and so did the rolling upgrade by whole machines under faults (both at ef9943a). The rolling one with roles apart, and those after a kill from 0.1.0 and 0.2.0, were not run.

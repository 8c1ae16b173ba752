# Removing dead machines with no person

Repair already went on under churn ([repair-under-churn.md](repair-under-churn.md)), but the dead stayed members. `status` was never healthy again, asked for a person once a quarter were dead, and every purge waited for ever.

## When

| Rule | |
|---|---|
| No file of the cluster lacks a copy | With a death every 30 s and repair after 60 s, that is never so. All dead nodes would stay |
| Each file that lists the node has had three copies without it, and no file has none (**chosen**) | A copy that is not on record matters only to a file with no other. A new steward does not know which of a backup's files a silent node has, and the second half covers that too |

It also waits while a layout or a backup's list is unreadable, a fallback exists, or a lost catalog's rows are on the nodes, since those need files that no listing names.
Removing the last machine of a third rack would silently end the promise about racks, so that one stays.

The default is an hour. A return is harmless, so the time guards only against pointless copying and against a purge that says `done` beside a disk in repair.
At 120 deaths an hour among 800 machines, an hour leaves 13% dead, below the quarter that needs a person.

## What could harm a promise

- **Generations.** A replaced catalog that is cut off with three machines would remove the others, and then have "over two thirds" vouch for it.
  The electorate already changes only with a roll in the recovery location, so safety does not depend on the removal. It asks the location all the same, so that such a catalog changes nothing.
- **Purges.** One ends without the removed disk, as after `nodes remove`. But now no person knows, so the catalog keeps the last 2,000 removals for `status`.
  When the node is back, its old files are garbage.
- **Upgrades.** Removing the last node of 0.6.0 would finish the upgrade, with no way back. That stays a person's choice.
- **Drains.** A node that was draining comes back draining.
- **Scripts** that run `nodes remove` on the dead would have failed with "no such node". The command takes the removed ones too.

## Coming back

A node that was only paused or cut off never joined again once its name was unknown, since that is how a drained node stays out. Two faults followed from my first answer, a record of each removal:

1. A restore forgets those records. A node that was paused through a removal, a purge and a restore then ran on outside the cluster with the purged rows. A test of that sequence showed it.
   Now a node also says whether it has been out of touch, and one that has is let in. So a silent node that a person removed joins again when it wakes, as it did at its next start.
2. The seeded search (seed 1003) found that a node which was cut off took up to five minutes. It took each failed call for overload, and quadrupled its rest. Now only a slow answer does that.

Each coordinator also went on pinging every address that had ever been down. It now forgets those that leave.

## Under churn

`python -m tests.search.churn` destroys one of 12 machines and adds one every 30 s, with `--remove-after 120`, while rows are written and each job's value is recomputed. So four dead members are to be expected.
Times are simulated, and computing takes none. An hour with 1,000 collections took 105 minutes of CPU to simulate.

| Run | Replaced | Members at each tenth replacement | Slowest job | The end |
|---|---|---|---|---|
| 20 collections | 10 | 16 | 0.16 s | healthy after 89 s; every row as written |
| 1,000 collections | 20, then stopped | 19, 16 | 0.15 s | not checked |
| 1,000 collections, `--rest 10` | 50 of 120 | 16, 16, 16, 21, 22 | 0.15 s | its process was gone before the check |
| 60 collections and a kept backup, `--rest 10`, before the fix below | 20 | 16, 17 | 12.6 s | healthy after 104 s; every row as written |
| the same, after it | 20 | 16, 16 | 12.3 s | healthy after 103 s; every row as written |
| **The whole hour,** with 1,000 collections and a kept backup, on 7f28722b | 120 | 16 each time, but 15 once | 0.17 s of 1,143 jobs | healthy after 93 s; all 25,716 rows as written, and no traceback |

The third run showed that removals fell behind once a backup had been made, by up to 368 s. A file that only a backup needs has no record, so the steward counts every node that ever showed it as its holder.
Each later failure thus made the file short again, and kept the earlier dead. Now a file keeps a node only until it has three holders that have not been given up.
The two shorter runs with 1,000 collections were made before that fix, and without the kept backup. Why one job took 12 s in the runs with 60 collections is not known. None did in the whole hour, which was run once, with seed 0.

With 12 machines and the default of an hour, `status` would ask for a person long before any removal, since over a quarter are down. Such a cluster needs a lower `--remove-after`.

On real processes with TLS and `--remove-after 65`, a paused node was removed after 69 s, and the cluster was healthy. It joined within a second of waking, and 34 s later its disk had no purged row.

The seeded search has both features from seed 1,000 on, so that the fixed seeds keep their histories. Seeds 1001 to 1017 kept every promise, 1003 only after its fix. They ran before the fix for backups above.
A planted bug, in which a purge spares the caches, was found by one of six seeds. Two of three histories that were looked into fetched no rows at all, so the search reaches the caches only now and then.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Dead machines

A node's copies are made again after a minute of silence. After an hour (`--remove-after` of the coordinators and of `medoid up`) the cluster removes the node by itself,
so that `status` is healthy again and purges stop waiting for it. The node stays for as long as any of these holds:

- One of its files has yet to get three copies on other machines, or any file or backup has no copy within reach.
- Writes that were stored on only two machines have yet to be repaired, or the nodes hold a lost catalog's files.
- Fewer than three machines would be left, or the cluster would no longer survive the loss of a rack.
- The recovery location is out of reach, or the upgrade from 0.6.0 is unfinished.

A removed node may come back at any time, with its disk or without. It joins again by itself, also if it was only paused or cut off, and within a minute it deletes the files that are no longer needed.
Until then **its disk may hold rows that have been purged**, so wipe a disk that will not come back. `status` names the last 2,000 such nodes for a week, or until a restore, and `--json` lists them as `removed`.
`medoid nodes remove NAME` takes one off that list. A dead coordinator is forgotten only by that command.

A node that you remove yourself stays out until it is started again, so it takes no copies before you wipe it. Only if it is silent from before its removal until a week later, or until a restore, does it join when it wakes.

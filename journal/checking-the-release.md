# The last outside check of 0.7.0

A tester (a model) who wrote none of the release's code listed its promises, and held clients' records against them while machines failed.
It found [one bug](bugs/restore-removes-absent-nodes-at-once.md), and no loss or wrong answer.

## What is promised

[fault-tests.md](fault-tests.md) has each promise beside its check. The list was taken again from the manual, and compared with the page of promises before and after that was rewritten.
None was dropped or widened. Both versions lacked four that only the features' pages made, of refreshes, early picks, outside sets and updates. The page now has them.

Two promises turned out to have no check in the fault runs. Nothing was ever unsynced, since a killed process leaves its pages to the system. And no revoked token was tried after a restore, though the list said so. Both are checked now.

## Power cuts

With `--volatile`, each node, each etcd member and the recovery location has an ext4 image of its own. A kill shuts that file system down without a flush, and mounts it again.
It is mounted to write as late as ext4 may. Before each cut the rig makes a file that it never syncs, and the run fails if that file is still there afterward.
A coordinator has no disk but the recovery location, which loses power when the last coordinator does.

| Option | Why not |
|---|---|
| A fault of its own for a power cut | As a property of the rig it turns every kill, restart, wipe and restore into one, with no new schedule |
| Intercept `fsync`, and undo the rest by hand | etcd makes its system calls itself, and the test would rest on our own model of a file system |
| The usual users | Those runs take five to eight minutes in the whole suite. `--savers` keeps the writers, an importer, snapshots, purges, kept jobs and tokens |

`test_power.py` cuts one etcd member, and then everything four times in all: once with a machine that comes back empty, twice in a row, and once before a restore.
It passed ten runs of ten, in 129 to 181 s on two cores of an overloaded box. Each of these bugs was then planted in a copy of the source, and run once:

| Planted | The test failed, since |
|---|---|
| A node does not sync a file | whole collections were lost at the first cut |
| A node does not sync the folder after its rename | one acknowledged write of 24 rows was lost at the first cut |
| etcd runs with `ETCD_UNSAFE_NO_FSYNC` | the members did not trust their disks, and the catalog never answered again |
| The recovery location does not sync a file | no coordinator knew the location again |

Its limit is that ext4 has one journal, so any sync also saves every earlier rename on that disk. A missing sync of a folder shows only if the cut comes right after it, and so it would go unseen in a rare step.
The folders of exports are on no such disk.

## The runs

All are `python -m tests.faults.campaign` with new seeds, side by side on six cores of an overloaded box. No fault began after 100 to 150 s. The first column ran on a9a5a6c2, and the others on later commits up to 4762ea76.

| | `--governed` | `--veterans --restore` | `--savers --volatile` | `--corpus` | `--rivals` |
|---|---|---|---|---|---|
| Seeds | 7101-7104 | 7209-7212, 7225-7227 | 7301-7308 | 7401-7402 | 7501 |
| Kinds of fault | the default | kills, pauses, lost and old disks, cuts, late requests; in the last three, power cuts | power cuts of every kind, lost and old disks, lost seats | the default | overload, moves, an unmounted location, lost packets, full disks, flipped records |
| Faults | 56 | 63 | 67 | 12 | 6 |
| Acknowledged inserts and deletes | 4,782 | 3,199 | 4,475 | 2,135 | 1,055 |
| Those of unknown outcome | 64 | 106 | 6 | 0 | 0 |
| Imports | 121 | 67 | 23 | 53 | 26 |
| Readings of snapshots | 775 | 602 | 530 | 467 | 124 |
| Results | 683 | 573 | 320 | 415 | 92 |
| Purges; restores | 18; 2 | 19; 7 | 20; 3 | 4; 1 | 3; 0 |
| Longest insert wait | 18 s | 14 s | 43 s | 5 s | 18 s |
| Violations | 0 | 1, the bug above | 0 | 0 | 0 |

The veterans had 42 warm refreshes, 211 early picks, 50 outside sets, 132 saves or updates of verdicts, and 40 jobs whose tokens were revoked. The wait of 43 s spanned several blackouts.
The test of compute-only nodes passed with seed 7601, and 17 simulated histories from seed 770,000 on kept every promise.

`--veterans` is new, and closes the gaps that the last check left. A token is revoked while its refresh or its update runs. The job must then end with the right answer, or be cancelled and change nothing.
After a real restore, a result from before the loss is refreshed on the restored rows, while the nodes still have memos of later ones. Rows are then changed, and each annotation is updated twice.
No committed test runs it, since the suite is long enough.

A wrong guess: that a job outlives the token that submitted it. The first trial (seed 7203) counted a cancelled refresh as an error. The manual says that a revocation cancels the token's jobs, so the new user was wrong, and was changed before it was committed.

## Again, after the last fixes

| | On 993d6cdf | On 8c1b3c4e, after a last change to the driver |
|---|---|---|
| Seeds | `--veterans` with power cuts 8105-8108, `--governed` 8200-8202, `--corpus` 8301-8302, `--savers` 8403-8404, `--racks` 8501 | `--veterans` 8604, `--savers` with power cuts 8702; both `--quick`, and about a minute of faults |
| Faults | 114 | 29 |
| Acknowledged inserts and deletes; imports | 7,510; 148 | 661; 12 |
| Readings of snapshots; results | 1,401; 1,182 | 150; 111 |
| Purges; restores | 30; 7 | 6; 1 |
| Runs with no violation | 11 of 12 | 2 of 2 |

**Seed 8404 broke off,** so its last writes were never read back. It was not run again. The schedule was at fault: every fourth seed overlaps its faults, and the kinds that must be named are not meant to overlap.
One etcd member's disk had been emptied, and `power_cut` then kept a second member away and required service. The third waited for them, "since this disk may be old", which is what the promises say.
The rig does not refuse such a schedule, so give `power_cut` only to seeds that are not multiples of four.

The run with racks met only its two dead machines, since its time had passed before the first fault.

**The last check ran on e4307b90,** after two more fixes (060030e6 and c1e8bdcd). It was two short runs like those on 8c1b3c4e, with seeds 8804 and 8902. They had 25 faults, 548 acknowledged writes and 95 results, and no violation.

## The full quota on real processes

`test_a_full_quota_refuses_the_rows_and_keeps_none` had failed once under `--real`, for no known cause. It fails whenever it follows the test of purges in its file, and passes alone.
That test takes the place of the shared cluster's steward, and never gives it back. Only the steward's count brings a 413, so the rows got 429 until the client gave up. A simulated test has a cluster of its own, which hid this.
The test now hands the steward back first, and its assertions are the same. Other files that share a cluster may depend on their order under `--real` in this way, and were not tried.

## Changes that had had no outside reader

| Change | Verdict |
|---|---|
| The last check's additions to the rig (7f913ac6) | They only add checks, and no earlier limit, seed or draw has changed. The rule of nine picks in ten has no planted bug of its own |
| A refusal is due if no group can score (d136f76e) | Right, and it has a test of each side |
| Fixes that testers made themselves: 2358d1c0, ed01e255, 85c7b1ee, e3ab7169, d2d6b631 | Most of their lines were read, and no fault was seen. The search by ranges needs sorted hashes, as the search before it did |
| Every edit to an existing test from a9a5a6c2 to e4307b90 | None is weaker. `release/load.py` now excuses one refusal of imports, in the span of an upgrade for which the manual states it, and the import must still finish. An expected failure in `test_purge_nearest.py` became a refusal, with the same last assertion. The others follow a renamed page, file or argument, or add cases |

## Not covered

- Clock skew, network delay and real disks. All runs were on one box, with small collections.
- Under faults: imports of Lance, Delta and Iceberg tables, teams' shares and quotas, an outside set from another collection, and two sets in one job.
- A purge of a refresh's earlier picks, and accepted losses. Both have tests of their own, which were not repeated with new seeds.
- Racks that fail, with new seeds.
- Slurm, Kubernetes and upgrades, which have their own checks.

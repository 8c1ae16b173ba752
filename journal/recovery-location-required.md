# A recovery location is required

## The problem

`--recovery` was optional, and `deploy/settings` shipped without it. So a cluster that was installed by the guide made no backups, refused purges beside an operator's backup,
and fenced a lost catalog by a weaker rule: half of its machines, or eight, could vouch for it. The README listed three ways in which such a catalog took writes after its restore.
Every piece of the fencing had two cases, and the default was the worse one.

## The decision

A coordinator does not start without a location. `CoordinatorConfig.recovery` and `own_folder` cannot be None any more, and the machines always vouch by the strict rule of over two thirds.

| Option | Why not |
|---|---|
| A default folder on the coordinator's own disk | Three coordinators would have three locations, and it fails along with the cluster. |
| A louder note in `status` | There was one. It is no fix. |
| A variable such as `MEDOID_RECOVERY` | A second way to say the same. The units pass `RECOVERY` from the settings. |

## The first roll, and `abandon`

`abandon` learns the lost catalog's machines from its roll, and there was none before the first backup or purge. With no roll it went ahead unchecked. Two changes close that:

- The creation of a collection publishes the first roll before it answers. If the location is away, the creation goes on, as writes do, and the steward publishes later.
- `abandon` is refused without `--stopped` if it finds no roll that names machines. So its safety does not rest on that first roll having been written. This also covers a location that is not mounted, where the nodes have only the short roll that points to it.

My first plan was a roll from the coordinator's first second. But such a roll names no nodes, and an empty catalog is what a restore goes into, so its steward would race with the restore. A catalog with no collection has nothing to abandon.
The first roll goes only to the location. The nodes hear of it from the first backup or purge on, as before, since only a restore reads their copy.

## What could not be deleted

I expected all of the code for rolls on the nodes to go. Three parts stay, because a cluster that had no location gets one by upgrading, and its old backups do not name it.

| Part | Why |
|---|---|
| `Rolls._hand_down` | The first roll in the location must reach the disks that the last roll on the nodes names. Otherwise a restore on just those disks, with the location lost, finds an old roll with nobody missing, and brings purged rows back. |
| `is_only_on_nodes` | Until that first roll the location must not vouch, since a restore would not look there. |
| `vouching(machines, False)` | A lost catalog of 0.6.0 or earlier may still run by the old rule, so a restore must fence it by that rule. |

## Tests

The tests of restores without a location need a cluster that writes such rolls. `tests/support/no_location.py` writes them as 0.6.0 did, so all of those tests stay. `make release-checks` upgrades a real 0.6.0 that has no location.

| Gone with the behaviour | In its place |
|---|---|
| a purge is refused beside a kept backup | a coordinator does not start without a location |
| a purge waits for the disks that the last roll names | the first roll in a location waits for them |
| few of many machines vouch | over two thirds of 800 must |
| the expected failure in which two of four machines vouched after a forced restore | they no longer can; three of four can, and such a restore needs `--stopped` |

A fleet of the benchmark on many machines now needs a share or a bucket too (`pack --recovery`).

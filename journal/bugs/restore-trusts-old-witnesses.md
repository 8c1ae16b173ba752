# A restore brought purged rows back and exited 0

- **Showed** in four scenes. The first two were known issues, and the others came from checking the argument.

| Scene | Fix | Test |
|---|---|---|
| No location. One machine of three was down during the release and the purge, one is an old image, and the third is late | With no location a restore needs every disk that its roll names, or `--skip-lost` | `test_a_restore_needs_every_machine_and_a_missed_roll_is_seen_later` |
| An old copy of the location is put back, and the purge left no mend, since the backup was released or the purge had just begun | Before a purge is acknowledged, a short roll goes to every machine that answers. A restore refuses a location that is behind any node | `test_an_old_copy_of_the_location_shows_though_no_backup_was_mended` |
| No location. The cluster grows, the next roll lands only on new machines, and those are late. The old roll seems to have all its nodes | A roll is committed only once it is on a disk that the roll before it names | `test_a_purge_waits_for_a_disk_that_the_last_roll_names` |
| No location. The lost catalog still runs, and purges after the restore has listed the disks | The restore looks again once it has fenced that catalog, as it did with a location | `test_a_purge_that_the_lost_catalog_takes_during_a_restore_is_seen_on_the_nodes` |

The tests are in `tests/data/test_restore_no_location.py` and `test_restore_locations.py`.

- **Cost.** With no location, a dead machine sends a restore to `--skip-lost`. Release 0.5.0 did without one, or a sixteenth, and [from five machines on that is back](restore-needed-every-machine.md). With a location, each purge writes one small file to each machine.
  The roll's list of nodes is left out of that file, since it would be 800 copies of 800 entries.
- **Not chosen.** Making a release or a purge wait for every machine. That puts the price on every takedown, and a restore is rare.

## Why that is enough with no location

Let R be the latest roll in sight, and let every disk that it names be there. If R had a successor, that was put on one of those disks. A roll is deleted only while every member answers,
and an earlier one goes no later. So the successor would be in sight too, and R is the last. A purge is acknowledged only once a roll names it.

The argument assumes that a disk does not go back in time, and that a disk which was removed from the cluster is not brought back in place of the cluster's own.

## What no design can do

In one history, images of all disks and a copy of the location are made after a backup, and the catalog is then lost. In the other the cluster runs on and purges, and then all of those are put back.
The backup, the disks and the location are the same, byte for byte. The first is the most ordinary restore there is, so a design that refuses the second refuses every restore.
The purge did not fail there: it cannot reach an image that somebody keeps, and that image has the rows whatever medoid does.

With a location, machines may be away, so the same holds if its old copy is put back and every machine that heard of the purge is away or an image.
One running disk that heard of it is enough for a refusal, and a restore needs about a third of the machines.

# A restore took the latest roll in sight for the last

- **Found by** a model reproducing the list of known bugs (`old-disk-undoes-purge`, `new-nodes-hide-purge`).
- **Showed** as purged rows in a new snapshot, with `status` healthy, after the one machine that knew of the purge had joined late.
- **Cause.** An image of a disk has that disk's ID, and nodes that joined a degraded cluster are on no earlier roll. Nothing looked again.
- **Fix.** Each restore records the *gap* from the roll that it followed to its own time, and later rolls carry the gaps. A roll from a gap stops garbage collection, and makes `status` unhealthy. The steward then takes the purged IDs from the mend, as those that the mended segments lack, and purges them again. If one has been written since, or a file is missing, `status` names the collection until its next purge, and so does the next restore. That one also joins the rolls from gaps to the latest. The roll now names the mends, so one that no disk shows is missed.
- **Since.** The [roll lies in the recovery location](../recovery-location.md), and the code of this fix is gone.
- **Test.** `tests/data/test_restore_away.py`: those on old disks, and on a purge that no disk has heard of.
- **Cost.** The rows can be read from the restore until that machine joins. Nothing is deleted while a missed purge waits for other absent nodes. A backup of 0.3.0 or later with no roll in reach needs `--skip-lost`.

## What can be known

Take two histories. In one, rows are purged after a backup, and every disk that heard of it is then lost or put back to an image from before the purge. In the
other there is no purge, and the disks stop at the time of the images. The backup's file and every byte on every disk are the same in both. So no restore can tell them
apart, and one that refused the first would have to refuse every restore. Only a record off the cluster can help: the operator's own list of purges, or a later backup.
A later backup does show it, since no roll in sight is as late as it is, and that restore is refused.

With one such disk left but late, the same holds until it joins. Refusing while any machine is away was considered and not done: a dead machine would send
every restore to `--skip-lost`, with no more known. From the moment that it joins, the purge is known, and so are its IDs if a mend of the restored backup is within reach.

A second look found that the refusal at two silent machines did not cover all it should, and [mended that](stale-roll-outlives-later-ones.md). What it covers now: a purge is
acknowledged only once its roll is on two machines. A new node gets no other file before a roll names it, and no roll is deleted while a member is silent. So if the latest roll in sight
is not the last, its successor is on two disks that are out of reach, and if it names both, the restore is refused. With at most one named machine away, that leaves three histories:

- A disk that had the later roll is back as an image from before it.
- The roll that first named some new nodes went to them, because all but one of the old machines were down. Now just those that were down are running.
- A disk with an earlier roll was removed from the cluster, and was started again without being wiped.

In each, the running disks are byte for byte those of a history with no purge and at most one dead machine, which a restore must accept.

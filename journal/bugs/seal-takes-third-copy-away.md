# A seal left rows with two copies that had had three

- **Found by** a reader of the code (a model), as a sibling of [the merge](merge-takes-third-copy-away.md).
- **How it showed.** A batch had three copies, one of three machines stopped, and five seconds later its rows were in a segment with two. So were the small segments that the seal had folded in, and the layout.
- **A first fix that failed.** Seals for age, and merges, waited for the third machine. That froze [row counts](outage-freezes-row-counts.md), [quotas](outage-keeps-quota-full.md) and [full disks](full-disk-never-freed-by-deletes.md).
  A snapshot, job, backup or purge cannot wait, so it still lost the copy.
- **Fix.** Nothing waits. The rule is held where files are deleted and where losses are mended:
  1. `Layouts.update`, through which every seal and merge passes, notes the old layout as a *base* in the transaction that lists a file with under three copies. From then on it notes each sealed batch that had three, and the fingerprints of the others.
  2. Garbage collection spares those files on every machine but the two that took the new ones. So those two free their room as usual.
  3. If segments or the layout are lost, the batches are sealed again on the base, each in its old epoch, and take just the lost segments' places. The checksums of the head and the snapshots say what is whole.
     If all is, the steward publishes it. Otherwise `accept-loss` does, and a lost write becomes a delete of the rows that it touched.
- **Why this is simpler than it looked.** A second head had been rejected, since purges, backups, splits and imports would all have to know of it. But the head never goes back: only files are made again.
  A purge already waits for unlisted files to go. It only has to be asked for again after a replay.
- **Two mistakes on the way.** With one base for a collection, a second outage of another machine lost rows, so there is one for each pair that took the files alone.
  And a purge erases its tombstones from later segments, so filling only the gap would have brought its rows back. After a purge the whole tablet is replayed.
- **Tests.** `tests/data/test_fallbacks.py`. They wipe two disks and compare the rows, where the earlier tests counted holders.
- **Cost.** One more read of the catalog for each seal. During an outage, about 2 MiB of fingerprints for a collection at most. Two new kinds of record, which 0.5.0 ignores.

## What is left

- A fallback is given up early for a [wholly full disk](full-disk-never-freed-by-deletes.md), or for a purge while no third machine has room. Erasing is promised under that one fault, and the loss takes two more.
- A coordinator of 0.5.0 notes nothing and spares nothing, so the rule holds once all are upgraded.
- A write with two copies whose IDs are not noted needs `--keep-outdated`.

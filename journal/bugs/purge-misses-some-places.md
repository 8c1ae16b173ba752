# A purge missed three places

- **Found by** a model listing the promises (H7 and H8 in [promises-settled.md](../promises-settled.md)). It has no script.
- **Showed** as a finished purge with the row in a backup's dropped collection of the same name, or its ID in the `exclude` list of a job on an earlier snapshot;
  and as a row that a stream sent after the purge had retired its snapshot.
- **Cause.** A purge went by the collection's uid, and erased only jobs on snapshots that held the row. A stream read on while its files were there.
- **Fix, backups.** A hold's label has each collection's name, owner, type of ID and placement key. The transaction that starts a purge starts one for each of the team's
  earlier collections of that name, and the first counts and reports for all. Another team's is left alone, and so are the results on a dropped collection.
  A hold of 0.3.0 has no names, and erasing by a guess could take another collection's rows. If it has a dropped collection and the name was ever dropped, the purge names it and waits.
- **Fix, lists.** On a snapshot that stays the ID matches no row, so a random one takes its place, in the catalog and in backups. Lengths and answers stay, and the job is still repeatable.
  A refusal that quotes the ID loses its examples. Jobs submitted after the purge are left alone, or a stream of them could keep it from ending.
- **Fix, downloads.** Rows, exports, assignments, results and reports look at the catalog between slices, and are cut off if their source is gone and the collection has had a purge since they began.
- **Tests.** `tests/data/test_purge_reach.py`. `test_a_download_outlasts_its_snapshot` asked for a purged stream to end whole, and has lost that case.
- **Cost.** A purge reads the lists of every job on an earlier snapshot. A download spends up to a tenth of its time on the catalog, and is cut off once that has been out of reach for 20 s and a call's patience.
- **Considered.** Dropping the ID from a list changes its length under a running job. Repeating another ID of the list would let a job pass that is due to be refused.

# A lost segment took every older row of its tablet

- **Found by** a reader of the manual and the known issues (a model).
- **How it showed.** One delete in a lost segment cost all the older rows of its tablet, though their copies were sound. A layout that was lost with the tail cost every partition that the tail touched.
- **Cause.** Only the tail noted which rows it had outdated. For any other segment all that lay under it was in doubt.
- **Fix.** Every seal reports the fingerprints of the rows that died, and the layout keeps them with the segment. Folds and merges unite the lists, a merge into the oldest segment ends them,
  and a purge takes its rows out. The tail's separate path is gone, except in the stored form.
  A lost segment now gives its place and its first epoch to tombstones for just those rows. Before, tombstones went on top, in a new epoch, which a running purge did not reach, so a purge cost all older segments.
  In the lost segment's epoch the purge reaches them, and that case went.
- **Fix for a lost layout.** The head keeps the checksums of up to 32 epochs since which rows have only been added. If the segments on the disks give one of them, the rows up to that epoch are proven, and stay.
- **Not chosen**, by reasoning alone:
  - A file beside each segment has no bound on its size, but must be repaired, backed up, mended by purges and restored. The layout has all that, and five copies.
  - A log for each collection would pass gigabytes through a coordinator when a corpus is imported again.
  - Fingerprints in the head would outlive a lost layout, but the head is in backup files, which no purge reaches.
  - Keeping the *newer* sound files after a layout is lost: a seal that was never published can hold a version that the real epoch replaced, and nothing tells the two apart.
- **Tests.** `test_just_the_rows_go_whose_last_versions_are_lost` draws writes, deletes, merges and lost files from seeds, twice over, and compares every row with a model.
  Also `test_a_layout_that_is_lost_with_a_tail_of_new_rows_takes_only_those`, `test_a_purge_whose_sealed_delete_is_lost_takes_no_other_row_and_leaves_nothing` and `test_a_purge_takes_its_fingerprints_out_of_the_layout`.
- **Cost.** A layout grows by 5.3 bytes for each outdated row that is not merged away yet, up to 2.8 MB and 1.4 kB a tablet, and every seal writes it. The time was not measured. Release 0.5.0 drops the new fields, which then read as unknown.

## The three cases that this left

Sound rows still went if the layout had no room for the list, if release 0.5.0 had written the segment, or if the layout was lost with it.

- **Fix for the lists.** A list follows from the keys of the tablet's segments, so a node can work it out at any time. Where the layout lacks one, it is kept in a blob with five copies, named by the segment's file and a range of hashes.
  A seal, merge or purge writes the lists that it makes necessary before it publishes, and deletes those of the segments that it replaces. So a purged row's fingerprint goes with its segment.
  The steward adds what is lacking and deletes what is left over. That covers segments of 0.5.0, restores and lost lists.
  The earlier reasoning against such files was wrong: as blobs they are repaired and collected with no new code, and as derived data they need no place in a backup and no mending.
- **Fix for the layout.** Lists alone would not do, since only the layout says which segments were published. So the transaction that names a layout also replaces its spare: the same bytes, in the catalog if they pack into 16 KiB,
  and otherwise in a blob on other machines. `accept-loss` publishes the spare, and then treats the segment as any other. The spare is in no backup, and a purge replaces it with the layout.
  A collection already counts as 256 KiB of the catalog, which covers it. Like layouts, the files are charged to no team.
- **Not chosen**, by reasoning alone: a log of changes to the layout in the catalog. It would spare large layouts the second file on most seals, but needs checkpoints in files all the same.
- **Tests.** In `tests/data/test_loss_model.py`, the two expected failures pass: `test_a_lost_segment_whose_fingerprints_found_no_room_takes_no_other_rows` and `test_a_layout_that_is_lost_with_a_tail_that_replaced_rows`.
  `test_the_steward_notes_what_release_5_did_not` has the third case. Those beside them cover merges, purges, drops, lost lists and a list on a silent node.
  With the programs unchanged and the layout lost too, a lost delete of 5,000 rows that 0.5.0 had sealed left the other 95,000. One of 550,000 rows left 49,993 of the other 50,000, as fingerprints of 32 bits predict.
- **Cost.** Each change of a layout writes up to 22 kB more to the catalog or, after a larger layout, a second file of its size. A list in a file takes 4 bytes a row in each of five copies,
  and the seal or merge that needs it reads the tablet's keys once more. The time was not measured. Nothing is written until the upgrade from 0.5.0 is finished, since that release's purges would leave it in place.

## Where the IDs are still not known

Nothing is left that says which rows a lost segment outdated, if it was lost before the steward first saw it after an upgrade or a restore, or together with all five copies of its list, or with both the layout and its spare.
Two histories that deleted different rows then leave the same files, but for sums of checksums. So the older rows go, and no outdated one returns:
see `test_rows_under_a_lost_segment_that_outdated_unknown_ones_are_dropped` and `test_no_outdated_row_returns_if_a_layout_with_no_spare_is_lost_with_its_tail`.

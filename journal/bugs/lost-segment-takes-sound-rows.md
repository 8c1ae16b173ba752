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

## What is left

In these cases no outdated row comes back, but sound ones still go.

- The lists are not known for segments of 0.5.0, nor past the layout's room, as after a delete of millions of rows, until the tablet is merged.
  Expected failure: `test_a_lost_segment_whose_fingerprints_found_no_room_takes_no_other_rows`. Spilling long lists to files would close it.
- All five copies of the layout are lost together with a segment that outdated rows. Nothing is left that says which. Expected failure: `test_a_layout_that_is_lost_with_a_tail_that_replaced_rows`.

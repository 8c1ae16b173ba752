# After a restore, a lost layout was not found again

- **Found by** a tester (a model).
- **How it showed.** A backup that was not the last was restored, and then the layout was lost. Every segment was on the disks, and 0 of 20,100 rows were left.
- **Cause.** Every guess began with the newest files, which were those of the history that the restore had undone. Only its oldest segment could differ.
- **Fix.** A guess may pass files over at any place. Guesses are tried by their number of detours: all with none or one, and then 256 with up to four. The checksums in the head decide, as before.
- **Not chosen:** trying every list. If a segment really is lost, ten files make 1,024 lists for each partition, and each reads all its keys.
- **Test.** `test_a_lost_layout_is_found_beside_the_segments_that_a_restore_undid`, with and without writes since the restore.
- **Cost.** A partition that has lost a segment too is read up to 256 times more before it is given up.

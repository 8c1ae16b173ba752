# Accepting a lost layout dropped every row, though all segments survived

- **Found by** a model testing `collection accept-loss`.
- **Showed** as "lost 2,000 rows" of 2,000, after a backup, a delete, a compaction and the loss of the layout alone. With hourly backups that is the usual state of a collection.
- **Cause.** The backup kept the segment from before the delete, and garbage collection had taken the tombstones. The pruned segment that replaced both no longer shows the delete's epoch,
  so the old one was chosen. The checksum rightly failed, and a failed proof takes all rows.
- **Fix.** Only a partition's oldest segment is ever pruned. So the true list is some newest part of the first guess, on top of one other file or none. Each partition tries those until it has
  the count in the head's manifest. The head's checksum is still the proof.
- **Test.** `test_a_lost_layout_is_found_beside_the_replaced_segments_of_a_backup` in `tests/data/test_losses.py`.
- **Cost.** One more reading of the keys for each guess. If the manifest is lost too, only the first guess is tried.
- **Not chosen.** Leaving out the files that backups hold, since most of those are still current. Having a segment state the epochs that it replaces, since a partition whose rows were all deleted has no segment.

# 32 bits of a purged ID's hash stayed

- **Found by** a model reading the manual and the journal.
- **Showed** in the layouts that list a tail, also those of backups, where it confirms a guessed ID.
- **Cause.** A layout keeps the fingerprints of the rows that its tail replaced, for `accept-loss`.
- **Fix.** Once a tail's file is written again, only the fingerprints of rows that are still in it stay. Taking out those of the purged IDs instead would now and then take another row's.
- **Test.** `tests/data/test_purge_waits.py`: `test_no_layout_keeps_the_fingerprint_of_a_purged_row`.
- **Cost.** The steward reads the keys of each such file.
- **Left.** A small write's record has fingerprints too, until its seal, and etcd's log keeps them until etcd deletes that part of it. They must outlive the loss of the write's own file,
  or `accept-loss` would serve outdated rows. A key that each purge destroys would have to be kept in etcd as well. `test_etcds_log_keeps_no_fingerprint_of_a_purged_row` is expected to fail.

# An unfinished file outlived a purge

- **Found by** a tester of disk faults (a model).
- **Showed** as a purged row in a node's `.tmp` file, after a few seconds in which that disk had failed its syncs and deletes. The purge said that it was done.
- **Cause.** A failed delete of an unfinished file was ignored, in three places. Such files were in no inventory, and went only when the node started again.
- **Fix.** All three go through one function, which remembers a failure. Each inventory tries those files again, and reports the rest as stuck. `status` and every purge then name the node.
  A disk that has such files is not probed, since each probe would leave another.
- **Tests.** `test_an_unfinished_file_is_reported_until_it_can_be_deleted` in `tests/storage/test_disk_faults.py`, and `tests/data/test_purge_ailing_disks.py`.
- **Cost.** None that was measured.

# One slow disk among three kept a purge open

It came with the [fallbacks](seal-takes-third-copy-away.md) and the fix for [slow disks](slow-disk-paces-all-writes.md).

- **Found by** a tester of those fixes (a model).
- **How it showed.** With 2 s more for each sync on one disk and one insert a second, a purge was not done after 240 s, and its vector stayed on that disk.
- **Cause.** The fallback stays until all files have three copies at one moment. Each seal listed new ones with two, so that never came.
- **Fix.** If a purge waits for a fallback, and in three rounds there are new files with too few copies though every node answers, repair cannot catch up. The fallback is then given up, as for a full disk.
- **Test.** `test_a_disk_that_never_keeps_up_does_not_keep_a_purge_open`.
- **Cost.** The rows that were sealed or merged meanwhile then have two copies until they are repaired.

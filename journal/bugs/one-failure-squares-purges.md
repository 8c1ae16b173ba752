# After one failed rewrite, waiting purges rewrote each file over and over

- **Found by** a tester of the fixes to purges (a model). It came with the shared rewrites, and was never released.
- **How it showed.** A backup was rotated out while 20 purges of a 10 MB collection shared a rewrite. They then took 211 rewrites, 214 s and 644 MB of each disk, where one rewrite would do.
- **Cause.** After a failure each purge rewrites alone, so that none waits for another. But all of them still looked first, and rewrote afterwards. So each wrote the same old file, only the first could change the backup, and the others had failed again.
  Purges of different kinds got in each other's way like that with no failure, and so did all purges during an upgrade.
- **Fix.** Looks that are taken together lead to one rewrite at most. A purge that goes alone looks when its turn comes, and those of another kind look again.
  A commit that was only overtaken by a change of the catalog no longer parts the purges.
- **Test.** `test_no_purge_rewrites_a_file_that_another_has_replaced`.
- **Cost.** After a write that failed on every node, each purge still rewrites once by itself, as in 0.5.0.
- **A wrong start.** The test first refused one call to a node. The next node then did the work, so nothing had failed.

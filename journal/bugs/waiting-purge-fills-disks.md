# A purge that waited for room used up the room that was left

- **Found by** a tester of failing disks (a model).
- **How it showed.** Three disks had 28 MiB free each. A purged row was in an old segment of 31 MiB and in a newer one of 8 MiB. While the purge waited, every insert of another team ended in `Unavailable`.
- **Cause.** The purge went on to the newer segment after the older had failed. A layout takes new files only from the oldest on, so that file was garbage. It still counted as progress, and the next step began without a rest.
- **Fix.** A tablet's rewriting stops at the first segment that fails. New files that neither the collection nor a backup can list are deleted at once, and are no progress. A backup takes a tablet's files only all together, so it had the same fault in the other order.
  The lone copy of any build that found no room for a second is deleted at once too, and a disk does not begin a file that cannot fit.
  Before a node rewrites a large segment through drafts, it works out from the keys the least room that they will need.
- **Test.** `test_a_purge_that_waits_for_room_leaves_no_files`.
- **Cost.** None that is known.

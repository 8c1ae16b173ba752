# An empty disk stayed "full"

It came with the fix to [a nearly full disk](nearly-full-stops-repair.md).

- **Found by** a tester of failing disks (a model).
- **How it showed.** Repair sent a segment to a disk that was too small for it, and the collection was then dropped. `status` needed a person until the node was restarted, and a few kB of rows stayed at two copies.
- **Cause.** A disk called itself full until the largest write that had failed would fit. It cannot know whether that file is still wanted, and repair passed over a full node whatever the file's size.
- **Fix.** A disk is full only while its probe fails or its reserve is in use. The steward, which knows the files, compares each with a node's free room before it orders a copy. Only a file with a single copy may have the reserve.
  `status` names a node while a listed file needs a copy that fits neither there nor anywhere else.
- **Tests.** `test_a_small_disk_gets_the_copies_that_fit_and_is_named_only_while_another_does_not`, `test_a_file_that_cannot_fit_is_not_begun` and `test_a_draft_that_outgrew_the_disk_does_not_leave_it_full`.
  They replace `test_a_disk_is_full_until_the_write_that_failed_would_fit`, which asserted the cause.
- **Cost.** A third copy that would fit only in a node's reserve is no longer made.

# Deleting rows did not free a wholly full disk among three

It came with the first fixes to [merges](merge-takes-third-copy-away.md) and [seals](seal-takes-third-copy-away.md).

- **Found by** a tester of the fixes to copies and votes (a model).
- **How it showed.** Another program filled one of three disks, the node's reserve included. Seven eighths of the rows were deleted, and the disk stayed full. Release 0.5.0 was healthy in a minute.
- **Cause.** A circle. The seal and the merge that would free room were published only once the full disk had taken their output.
- **Fix.** They no longer wait. The full disk keeps the old files as a fallback, until the steward sees that the copies which it lacks fit without those, and only so. It then deletes them, and repair follows.
  For that sum a node now says how much of its reserve is used. If the disk would stay full anyway, it keeps its copy.
- **Not chosen:** holding the reserve as a file. That takes up to 1 GiB for each node from the start, and a program that goes on writing may take the room first.
- **Tests.** `test_a_full_disk_gives_up_old_files_only_if_the_new_ones_then_fit`, `test_a_disk_that_takes_no_files_does_not_keep_a_purge_open` and `test_deletes_free_room_while_a_disk_is_full`.
- **Cost.** From that deletion to the repair, the rows have two copies. A disk without one free byte cannot hold the old and the new at once.

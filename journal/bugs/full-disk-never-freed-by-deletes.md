# Deleting rows does not free a wholly full disk among three

Open. It came with the fixes to [merges](merge-takes-third-copy-away.md) and [seals](seal-takes-third-copy-away.md), which stay, since those bugs lost rows.

- **Found by** a tester of the fixes to copies and votes (a model).
- **How it showed.** Another program filled one of three disks, the node's reserve included. Seven eighths of the rows were deleted, and the disk stayed full. Release 0.5.0 was healthy in a minute.
  Meanwhile new writes have two copies, and every 30 s a seal writes to the other two disks in vain. `status` names the full disk.
- **Cause.** A circle. The seal and the merge that would free room are published only once the full disk has taken their output.
  A disk that medoid has filled by itself keeps its reserve, and did heal in the tester's trial.
- **The way out** is to make room on that disk, or to add a machine.
- **Test.** `test_deletes_free_room_while_a_disk_is_full` is expected to fail. A limit on the size of the node's files stands in for the disk, so a fix of the second kind below needs a real one.

Two ways were worked through on paper, and neither was built.

| Way | Why not |
|---|---|
| Publish with two copies when the third disk is full, as 0.5.0 did | The full disk gives up its sound copy before it has the new one. Losing the other two disks then loses rows that had three |
| The node holds its reserve as a file, which it gives up for a seal or a merge | This is safe, and is the one to try. It takes up to 1 GiB for each node from the start, and a program that goes on writing may take the room first |

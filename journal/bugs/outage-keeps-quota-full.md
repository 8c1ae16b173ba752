# Deleting rows frees no quota while one of three machines is down

Open. It came with the fixes to [merges](merge-takes-third-copy-away.md) and [seals](seal-takes-third-copy-away.md), which stay, since those bugs lost rows.

- **Found by** a tester of the fixes to copies and votes (a model).
- **How it showed.** A team at its quota deleted nine tenths of its rows, and its inserts were refused for as long as the machine was away.
- **Cause.** A quota counts the bytes on the disks. Only a merge frees those of deleted rows, and it would leave the other rows of their segments with two copies, so it waits.
- **Test.** `test_deletes_free_room_during_an_outage` is expected to fail. `test_deletes_free_room_once_the_machine_is_back` is its control.

Three ways were worked through on paper, and none was built.

| Way | Why not |
|---|---|
| Merge at once for a team at its quota, or when most rows are dead | That is the loss again, for the rows that were not deleted |
| Stop counting the deleted rows | Only a seal learns how many they are, and their bytes would still fill the disks that the quota guards |
| Drop the segments in which no row lives | It replaces the layout with one of two copies, and seldom applies |

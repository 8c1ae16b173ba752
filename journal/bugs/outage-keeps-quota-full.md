# Deleting rows freed no quota while one of three machines was down

It came with the first fixes to [merges](merge-takes-third-copy-away.md) and [seals](seal-takes-third-copy-away.md).

- **Found by** a tester of the fixes to copies and votes (a model).
- **How it showed.** A team at its quota deleted nine tenths of its rows, and its inserts were refused for as long as the machine was away.
- **Cause.** A quota counts the bytes on the disks. Only a merge frees those of deleted rows, and it would leave the other rows of their segments with two copies, so it waited.
- **Fix.** The merge goes on. Only the absent machine keeps its inputs, as a fallback, and no quota counts those.
- **Not chosen:** not counting the deleted rows. Their bytes would still have filled the disks that the quota guards.
- **Test.** `test_deletes_free_room_during_an_outage`.
- **Cost.** That of the [fallback](seal-takes-third-copy-away.md).

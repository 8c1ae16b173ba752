# A purge with too little disk space did not say so

- **Found by** a model testing the latest fixes, as a lead with no script: with 1.7 times the file's size free, a purge in pieces kept retrying.
- **Showed** as "rewriting the files that hold the rows" without end. Only the steward's log had the cause.
- **Cause.** A rewrite in pieces takes twice the file's size, and a failed rewrite left nothing in the purge's record.
- **Fix.** The record has `waits_for_space`, which the command and `medoid status` tell. The purge goes on by itself once there is room.
- **Test.** `tests/data/test_purge_space.py`, with a limit on the size of files in place of a full disk.
- **Cost.** None. It needs as much room as before.

# A purge left rows in half-received files while their sender was paused

- **Found by** a model testing the merges in pieces (`purge-misses-half-received-file`), before any release had them.
- **Showed** as purged IDs in `.tmp` files on two healthy nodes, 171 s after the paused sender had been removed.
- **Cause.** A large file now goes to disk as it arrives. Only its sender had a deadline, and no listing has unfinished files.
- **Fix.** The receiver gives up, and deletes its part, when a MiB takes over 18 s. That is within the minute that purge.md allows for a paused process's files.
- **Test.** `test_a_file_whose_sender_has_stalled_is_deleted` in `tests/storage/test_piecewise.py`.
- **Cost.** A sender that stalls for that long must send the file again.

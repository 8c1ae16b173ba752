# `snapshot create` was refused, and the snapshot was made

- **Found by** a model testing the guards (`refused-snapshot-is-made`).
- **Showed** as exit 2 for memory, with the name used up.
- **Cause.** Only `Unavailable` was caught from the frame that is prepared after the commit.
- **Fix.** Any error there leaves the frame to the first job.
- **Test.** `tests/data/test_meant.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

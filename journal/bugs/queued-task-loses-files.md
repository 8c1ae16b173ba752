# A task that waited for a core found its files gone

- **Found by** a model testing faults (`queued-task-loses-files`).
- **Showed** as a job that lost its turn again and again, for 474 s.
- **Cause.** A task's files were fixed when it was sent, and deleted 30 s after a seal had folded them.
- **Fix.** The driver sends waiting tasks their partition's new files. A frame with no copy in reach is made again, where it refused every job.
- **Test.** `tests/cluster/test_standstills.py`.
- **Cost.** One call to a node for each select, to see that its frame is there.
- **Tried.** Nothing that failed.

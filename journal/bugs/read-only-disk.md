# A read-only disk logged tracebacks, and a purge never returned

- **Found by** a model testing faults (`read-only-disk`).
- **Showed** as a traceback for each delete, and a purge that stayed "collecting" and named no node.
- **Cause.** `Disk.delete` let the `OSError` escape. A purge named only nodes that did not answer.
- **Fix.** A refused delete is `Unavailable`, and the node lists such copies. A purge names that node as it does an absent one, and so does `status`.
- **Tests.** `tests/storage/test_disk_faults.py`, `tests/data/test_failing_disks.py`.
- **Cost.** None.

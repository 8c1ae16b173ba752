# A scan could outlast etcd's history

- **Found by** reading the list of known bugs. It was never seen on a cluster.
- **Showed** in a test as "required revision has been compacted".
- **Cause.** History grew with the number of blobs only, and a scan now reads each page twice.
- **Fix.** Each coordinator says every 5 s which revision it has lately read at, and the steward compacts no further.
- **Test.** `tests/catalog/test_history.py`.
- **Cost.** A write every 5 s from each coordinator.
- **Tried.** Nothing that failed.

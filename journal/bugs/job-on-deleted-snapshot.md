# A job was accepted on a snapshot that had been deleted

- **Found by** a model testing faults (`job-on-deleted-snapshot`).
- **Showed** as 200 for both a slow submit and the delete of its snapshot.
- **Cause.** The pin compared only that the record exists, and a delete only marks it.
- **Fix.** The pin also compares that the name has not been retired since before the snapshot was looked up.
- **Test.** `tests/data/test_meant.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

# A queue for calls to etcd stalled inserts and reads

- **Found by** a model testing the [cure for bursts](bursts-swamp-catalog.md), which caused it (`etcd-queue-stalls-inserts`, `full-catalog-starves-reads`). No release had it.
- **Showed** with 400 writers and 150 ms added to etcd's replies, as 24 to 60 acknowledged inserts a minute, where there had been 1,333 (0.3.0: 3,400).
  On a full catalog, reads and snapshots took up to 48 s, and `status` said that members were down.
- **Cause,** by reading. The coordinator's own rounds waited in the same queue, so its clock was always stale and each insert refreshed it. A refused write kept its place through all its retries.
- **Fix.** The queue is gone, so bursts can get 503 again.
- **Test.** The last of `tests/catalog/test_bursts.py`.

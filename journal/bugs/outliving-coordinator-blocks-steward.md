# A coordinator that outlived a restore blocked the steward, and kept the lost catalog's tokens

- **Found by** a model testing the operator's tools (`outliving-coordinator-blocks-steward`, `outliving-coordinator-keeps-caches`).
- **Showed** as a purge that never ended and copies that were never made; later as a lost catalog's admin token being accepted.
- **Cause.** Only the revision told one catalog from the next. It was checked after the commit, and lapsed once the new catalog had caught up.
- **Fix.** A catalog has a random record that every transaction compares, so nothing is written into its successor. A coordinator that finds another,
  or whose revision two members say has gone back, exits 3, and its unit starts it again.
- **Test.** `tests/operations/test_etcd_foundings.py`, `tests/catalog/test_witness.py`.
- **Cost.** A compare in each transaction. Without a supervisor the coordinator stays down.
- **Tried.** Nothing that failed.

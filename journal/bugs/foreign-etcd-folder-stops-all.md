# One member with another cluster's folder kept all three from starting

- **Found by** a model testing the operator's tools (`foreign-etcd-folder-stops-all`).
- **Showed** as two sound members waiting for the other cluster's addresses, even after the folder was emptied.
- **Cause.** Keepers believed the roster with the highest epoch, whoever had it, and never let go of it.
- **Fix.** The belief is worked out afresh on each turn, from the cluster that two disks agree on. A roster that names none of `--members` is not
  believed at all. See also [etcd-disk-from-before-restore](etcd-disk-from-before-restore.md).
- **Test.** `tests/operations/test_etcd_foundings.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

# One node of 0.3.0 in an upgraded cluster failed reads with 500

- **Found by** a model testing the operator's tools (`old-node-joins-upgraded-cluster`). The new file format caused it.
- **Showed** as 500 for snapshots, exports and jobs, while `status` was healthy.
- **Cause.** A node of any release could join, and stayed a holder of files that it cannot read.
- **Fix.** Before the first file in format 2 is ordered, the catalog records the least release. An earlier node's join is then refused by name, and
  `status` shows it.
- **Test.** `tests/cluster/test_mixed_releases.py`.
- **Cost.** None. For a coordinator of 0.3.0, which does not know the record, see `old-coordinator-not-kept-out`.
- **Tried.** Nothing that failed.

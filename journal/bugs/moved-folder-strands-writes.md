# A node whose folder had gone made a new one

- **Found by** a model testing the operator's tools (`moved-folder-strands-writes`).
- **Showed** as acknowledged rows under the old path of a renamed folder, missing at the next start.
- **Cause.** Every write made the folder and its parents again, and the node served on as the same disk.
- **Fix.** A node checks before and after each write that its folder is the one that it opened. If not, it refuses the write and stops, and `medoid node` waits for the folder to return. A local cluster stops when its
  folder moves, and `up` restarts any process that was started elsewhere. A node that could not read or write its disk ID joins again once it can.
- **Tests.** `tests/storage/test_disk_faults.py`, `tests/operations/test_cluster_folder.py`, `tests/operations/test_node_names.py`.
- **Cost.** Two `stat` calls a write.

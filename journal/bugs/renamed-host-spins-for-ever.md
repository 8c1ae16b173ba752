# A node with a new host name passed a task to itself for ever

- **Found by** a tester of jobs during changes of machines (a model).
- **Showed** as a node that used a whole core long after the only job had ended.
- **Cause.** The driver used the node's old address ([moved-nodes-strand-job](moved-nodes-strand-job.md)), which still reached it. The node compared
  whole URLs, took the task for a neighbour's, and passed it on to that address.
- **The same mistake elsewhere.** The release of a job's outputs, a pull of an output on disk and a crew's survey were passed on in the same way,
  and a node that had lost a shared table would have asked itself for it.
- **Fix.** Mending the driver is not enough, since any coordinator may be a moment behind. A node now knows itself by the name in a URL (`is_same_node`).
  Its server already hangs up on calls with another name, so whatever reaches it is either handled there or passed to another process.
- **Test.** `tests/node/test_former_address.py`, for each of these paths. `tests/cluster/test_separate_boxes.py` renames a real node's host during a job.
- **Cost.** None.
- **Tried.** Nothing that failed.

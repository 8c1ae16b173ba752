# A coordinator that reached etcd but no node kept its jobs, and refused them

- **Found by** a model testing faults (`no-hand-over`).
- **Showed** as two of six jobs refused after 125 s, while other coordinators were well.
- **Cause.** Only a task in trouble counted as a stall: not reading the layout, making the frame or storing the result.
- **Fix.** Any obstacle counts. Work with no record, such as a frame, a description or assignments, ends with 503 after 3 s of standstill at a
  coordinator that is cut off, so that its client turns elsewhere. A job's 120 s start again once it has got further than before.
- **Test.** `tests/cluster/test_standstills.py`.
- **Cost.** With two machines down, such a query fails and is retried, where it waited.
- **Tried.** Nothing that failed.
- **Later.** A job that waited for its frame said "its turn", which `test_promises.py` caught. It now names the frame's partition.

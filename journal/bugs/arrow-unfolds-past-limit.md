# Valid Arrow bodies passed the guard on unfolding

- **Found by** a model testing the guards (`arrow-unfolds-past-limit`).
- **Showed** as three nodes exhausted by one request of a few MB.
- **Cause.** The guard ran after all batches were read, and looked only at top-level columns.
- **Fix.** `rows/ipc_limits.py` reads a batch at a time, walks nested types, and counts sparse vectors and pandas' ranges. A body that unfolds to over
  four times its size is not handed to a node.
- **Test.** `tests/rows/test_gate.py`.
- **Cost.** A body is validated twice, once on the coordinator.
- **Tried.** Nothing that failed.

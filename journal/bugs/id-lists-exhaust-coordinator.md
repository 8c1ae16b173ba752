# A job's list of IDs took 25 times its size, and stalled the coordinator

- **Found by** the list of known bugs, as measured by a model (`id-lists-exhaust-coordinator`, `long-list-stalls-coordinator`).
- **Showed** as 5 GB and 2.5 s without a ping for 25M IDs.
- **Cause.** The list became Python's objects on the event loop, twice, and went through a hash table.
- **Fix.** A long list is cut at its commas and read into Arrow a slice at a time, in a thread, and is digested the same way. The body first waits for
  twelve times its size.
- **Test.** `tests/rows/test_gate.py` and `tests/operations/test_unfolding.py`.
- **Cost.** A team's very long lists are taken one at a time.
- **Tried.** Nothing that failed.

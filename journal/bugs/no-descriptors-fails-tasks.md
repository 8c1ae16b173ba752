# A node without descriptors gave its tasks an internal error

- **Found by** a model's checker of recorded histories, under random faults; there is no script.
- **Showed** as tracebacks in two of its runs, and one job
  that was refused.
- **Cause.** Reading the task's memory for the trace opens a file, and any `OSError` counted as an internal error. Three of those refuse a job.
- **Fix.** The reading is skipped, and a task's `OSError` is a passing failure of that node.
- **Test.** `tests/node/test_short_of_descriptors.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

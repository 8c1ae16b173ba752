# A cancelled job's tasks computed to their end

- **Found by** a model, as a lead, and confirmed by a test of a node's runner. It has no script.
- **Cause.** A thread cannot be stopped. A task whose callers had left gave up its place on the cores, but kept its CPU and its memory, which other jobs may wait for.
- **Fix.** Once a task has had no caller for 30 s, its next call of a kernel raises, in any of its threads. Until then a coordinator that adopts the job still finds it running.
- **Test.** `tests/node/test_abandoned.py`.
- **Cost.** A job that is adopted over 30 s later starts such a task again. One call of a kernel still runs to its end.

# A job blamed a time limit that it did not have

- **Found by** a model reading the code. It showed only with an error that a test raised, and never on a cluster.
- **Showed** as a `TypeError` in the driver, which left the job "running", or in the submission. A job with a limit was told that this had passed.
- **Cause.** Every `TimeoutError` was taken for the job's own deadline.
- **Fix.** Both places ask the deadline, and otherwise say that a call timed out.
- **Test.** `tests/coordinator/test_job_timeouts.py`.
- **Cost.** None.

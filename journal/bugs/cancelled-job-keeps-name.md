# A job that was cancelled at its very end kept the name that it had saved under

- **Found by** the fault workload with `--corpus`, seed 18002. No fault was needed.
- **Showed** as `collection ... exists already` for the next `--save-as`, though `cancel` had answered "cancelled". The annotation could also be read.
- **Cause.** The driver finished the annotation's import, and ended the job in a later transaction. A cancel, a timeout or a quota could come in between.
  A driver that had not yet heard of a cancel could also still create the annotation.
- **Fix.** One transaction finishes the import and ends the job. The annotation is created only while the job runs.
- **Test.** `test_a_job_that_is_cancelled_late_keeps_no_name` in `tests/data/test_saving.py`.

# A failed save blocks a later job with the same ID

- **Found by** a tester of annotations (a model).
- **Shows** as "exists already", after all the work of a job whose ID and `--save-as` a deleted job once had.
- **Cause.** The leftover named its job by ID alone, so the new, running job passed for its owner.
- **Fix.** The job's time of submission must match too. The import's fingerprint already had it.
- **Test.** `test_a_job_that_is_cancelled_late_keeps_no_name`.
- **Cost.** None.

# A running match against an export outlived a purge

- **Found by** a tester who checked records against the promises (a model).
- **Showed** as a purged ID in the job's answer and in its saved annotation, after the purge was done.
- **Cause.** Such a job reads no snapshot that could be retired, and the search of jobs' own files took only those that had ended.
- **Fix.** The pieces of a running match are searched too. If one is erased, the annotations are searched again, since it could save entries until then.
- **Test.** `test_a_purge_ends_a_running_match_that_has_its_rows_from_an_export` in tests/data/test_purge_nearest.py. The second search has no test.
- **Cost.** A purge reads those pieces once. A piece that is sent after the purge is a new list, and stays.

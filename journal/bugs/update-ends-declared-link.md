# An update ended a link that the user had declared

- **Found by** a tester of the fixes to links (a model).
- **Showed** as 20 of 20 purged IDs in `nearest`, after a purge that was done. Release 0.7.0 never ended a link.
- **Cause.** An update against other rows ended every link that the last job had used, declared or not. And a declaration was not recorded if a job had made the same link.
- **Fix.** Every declaration is recorded, and a declared link never ends. It is written with the annotation's record, which the update's commit compares.
- **Test.** `test_a_declared_link_stays_though_a_job_made_it_too`, in `tests/data/test_link_ends.py`.
- **Cost.** One more read in the commit of a job's verdicts.

# A job read an update's verdicts as the earlier job's

- **Found by** a tester of the core (a model).
- **Showed** as 100 of 200 kept rows, with no refusal.
- **Cause.** The annotation's record was read before its snapshot, which waited for the commit.
- **Fix.** It is read again afterwards.
- **Test.** `tests/cluster/test_changes.py`: `test_a_job_that_waits_for_an_update_is_checked_against_that`.
- **Cost.** One read of the catalog for each fresh snapshot of an annotation. See [the design](../what-has-changed.md).

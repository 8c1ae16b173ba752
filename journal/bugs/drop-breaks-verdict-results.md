# The result of a match or dedup was an internal error after a drop

- **Found by** a tester of the fixes to purges (a model).
- **How it showed.** Once a collection was dropped, the result of each match or dedup that had read it answered 500, as in 0.5.0. The import of another match's answer in CSV now failed too, since that reads all matches of its parent.
- **Cause.** A result is marked as no longer repeatable when it is sent, if its snapshot is gone. The mark goes into the record of a result with picks, and verdicts have no such record.
- **Fix.** Verdicts are sent as they are stored. The job's own record still says that it cannot be repeated.
- **Test.** `test_verdicts_outlive_a_collection_that_they_read`.
- **Cost.** None.

# A job whose snapshot was gone still said that it was repeatable

- **Showed** as `repeatable: true` on the jobs of a snapshot that `collection accept-loss` had retired. The same held for the jobs of a dropped collection,
  and for the result, though not the record, of a job that had lost one of its lists.
- **Cause.** The flag was stored, in the record and in the result, and only a purge wrote both.
- **Fix.** A coordinator looks for the snapshot whenever it shows a finished job, its result or its report. So it does not matter what removed the snapshot, or whether that was cut short.
- **Not chosen.** Marking the jobs in `accept-loss` would race with jobs that are just ending. And a purge takes a result file that is marked for one that it has cleaned, so it would have left rows in the file's map.
- **Test.** `test_a_job_is_repeatable_only_while_its_snapshot_is_there` in `tests/data/test_losses.py`.
- **Cost.** One more read of the catalog for each such request, and for a whole listing.

# Annotations kept their entries while a purge waited for a partition

- **Found by** a model fixing purges. It has no script.
- **Showed** as entries of purged rows that could be read for as long as the outage lasted.
- **Cause.** Entries were searched only once every snapshot with the rows was retired, since until then a job can save more.
- **Fix.** They are also searched beforehand, once by each steward, and so are results that have outlived what they read. That search is not recorded, so the last one still runs.
  The purges that it starts no longer wait for the first to be counted.
- **Test.** `test_annotations_lose_their_entries_while_a_partition_is_out_of_reach` in `tests/data/test_purge_waits.py`.
- **Cost.** One more search of each annotation.

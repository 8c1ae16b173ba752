# A misspelt purge passed during an outage

- **Found by** a tester of the fixes to purges (a model).
- **Showed** as exit 0, also for every repeat on a healthy cluster.
- **Cause.** The client skipped the check of each list if the dry run failed, and a list was remembered before any ID had matched.
- **Fix.** The client then sends `list_sizes`, and the purge does the check. Its file of IDs says which lists have each ID. After each look, and before anything is erased,
  the lists that have matched or are repeats leave `unmatched_lists`, and only they are remembered. The client exits 2 if one is left at the end.
- **Options that lost.** A purge for each list meets the limit of 100 unfinished ones. Remembering every list only once it has matched
  would refuse the repeat of a list of over a million IDs, if one of its requests matched nothing.
- **Test.** `test_each_list_that_could_not_be_tried_must_name_a_row_before_it_counts_as_purged` in `tests/data/test_purge_records.py`.
  Its first draft was wrong: a sound list also had the misspelt ID, so the folder was a true repeat.
- **Cost.** A folder of over 2,000 lists exits 3 during an outage. A coordinator of 0.5.0 checks only their total.

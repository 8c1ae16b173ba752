# Two quoted cells let a stray quote hide IDs again

- **Found by** a tester of the readers' fixes (a model). It came with [a fix for sound files](sound-csv-taken-for-runaway-quote.md).
- **Showed** as a purge of 3 of 500 listed IDs, with exit 0.
- **Cause.** A column whose other cells all had quotes was never suspected, however few those were.
- **Fix.** That exception is gone. Such cells are weighed against the swallowed lines, as those with a comma always were.
- **Test.** `test_a_few_quoted_cells_do_not_vouch_for_many_swallowed_rows`.
- **Cost.** None.

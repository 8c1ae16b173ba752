# After an accepted loss, `--skip-known` read unharmed files again

- **Found by** a tester of the operator's tools (a model).
- **Showed** as 10 of 10 corrections undone, and deleted and purged rows back, in a file that had lost no row.
- **Cause.** Any loss of rows forgot all of the collection's known files.
- **Fix.** If lost segments took no older row with them, the imports that ended before their first epoch stay known.
- **Test.** `test_a_file_that_has_lost_no_row_stays_known` in `tests/data/test_loss_consequences.py`.
- **Cost.** None.

## Still open

A file that may have lost a row is read whole, in a new turn. That undoes the corrections to its other rows, and brings back those that were deleted or purged. A lost segment that was merged,
or that takes older rows with it, puts all files in doubt. Reading such a file in its old turn would keep the corrections. It would not keep the deletes: merges drop their tombstones, and a purge must.
`test_a_file_that_is_read_again_after_a_loss_undoes_no_later_write` is the expected failure.

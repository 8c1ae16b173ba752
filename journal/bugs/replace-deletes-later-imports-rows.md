# A resumed `--replace` deleted a later import's rows

- **Found by** a tester of the fixes to imports (a model).
- **Showed** when an import stopped at a bad row, that row was imported mended, and the first import was resumed with `--on-bad-row skip`. The mended row was gone.
- **Cause.** Only an import's parts had an origin, so its deletes had no place in [the order of imports](overlapping-runs-lose-corrections.md).
- **Fix.** Its deletes have an origin too, and are void where a later import of files has written. They are not counted as replacing rows, and leave no key where there was no row, which might be a purged ID.
  If such a batch is lost, it is still treated as a lost delete.
- **Test.** `tests/transfers/test_overlapping_runs.py`: `test_the_deletes_of_a_resumed_import_spare_a_later_ones_rows`.
- **Also**, as a developer of losses (a model) saw by reading, an earlier import that was resumed wrote the deleted rows again. Their tombstones now outrank it (`test_an_imports_delete_keeps_earlier_imports_out_and_no_later_one`).
- **Cost.** Bit 62 of an origin.

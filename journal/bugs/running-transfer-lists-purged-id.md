# A running transfer stored a purged ID again

- **Found by** a tester of purges and backups (a model).
- **Showed** in the transfer's list of bad rows, and on three disks, after the purge had ended.
- **Cause.** The purge deleted reports once, and the driver wrote its own from memory at its end.
- **Fix.** The purge marks each running transfer that it reaches. A report's write compares the mark, and after it has no bad rows, notes, or error that could quote a row.
- **Test.** `tests/data/test_purge_lineage.py`: `test_a_transfer_that_runs_through_a_purge_does_not_store_its_bad_rows_again`.
- **Cost.** Such a transfer only counts its bad rows. If it fails on its input, it must be run again to show why.
- **Not chosen.** Taking only the purged IDs out. The purge's list may be gone before the transfer ends, and an error may quote a value.

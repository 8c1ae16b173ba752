# A table's bad row deleted the sound row of its ID

- **Found by** a tester of tables (a model).
- **Showed** as 30 rows of 40 after an import with `--on-bad-row skip`, with exit 0.
- **Cause.** A row that was skipped is not in the stage, and so passed for one that the table lacks.
- **Fix.** The run that finishes the import names the skipped IDs, and the patch spares them. See [the serial order of commits](../serial-commits.md).
- **Test.** `test_a_skipped_row_keeps_its_version_until_the_table_lacks_its_id` in `tests/transfers/test_serial_order.py`.
- **Cost.** A new route, `finish-skipping`. A client of 0.7.0 names no IDs, and so still has the bug. Such an import waits for a rolling upgrade to finish.

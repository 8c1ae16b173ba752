# Rows that an import gave way to counted as changed

- **Found by** a tester of annotations (a model).
- **Showed** as a refused `--where kept`, and an update that overwrote 10 of 10 edited verdicts, though no row had changed.
- **Cause.** A commit copies the winning versions into its own epoch, and the epoch was all that told whether a row had changed.
- **Fix.** A copy notes its original's epoch in `$written`, and `Live.without` takes the two for one version. See [the serial order of commits](../serial-commits.md).
- **Test.** `test_rows_that_an_import_gave_way_to_do_not_count_as_changed` in `tests/transfers/test_serial_order.py`, and the model in `tests/storage/test_rivals.py`.
- **Cost.** File format 4, with 4 bytes for each version of a segment that has a copy. Copies that are made before the upgrade is finished still count as changed.

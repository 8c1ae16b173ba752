# A large table was imported with two different rows of one ID

- **Found by** a tester of tables (a model).
- **Showed** in a table of 4,200,000 rows, whose stale row beat its correction with exit 0.
- **Cause.** The rule is promised for every row, but was checked on a sample of 4,194,304.
- **Fix.** Intake and the stage's seals count the IDs with different checksums, and the commit refuses a table that has any. In process, all rows are compared once they are read. See [the serial order of commits](../serial-commits.md).
- **Test.** `test_a_repeat_that_the_sample_misses_is_refused` in `tests/transfers/test_serial_order.py`.
- **Cost.** What the sample misses is refused only at the import's end. Checksums are computed once more, but only for repeated IDs.

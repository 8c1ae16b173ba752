# An overtaken import gave way on rows that the later one had skipped

- **Found by** a tester of the fixes (a model).
- **Showed** as versions that were older than both imports, with exit 0.
- **Cause.** An overtaken import lets all rows of the table's turns stand. That is right after an addition, but a skipped row should have kept the overtaken version.
- **Fix.** The table's record notes the last turn that skipped rows. An import that only such a one has overtaken is refused.
- **Test.** `test_an_import_that_one_with_skipped_rows_overtakes_is_refused` in `tests/transfers/test_serial_order.py`.
- **Cost.** None.

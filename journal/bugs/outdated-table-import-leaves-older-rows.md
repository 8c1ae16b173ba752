# An overtaken import of a table left the rows that it should have replaced

- **Found by** a tester of tables (a model).
- **Showed** as 10 inserted rows that stayed for good, though one import replaced them and the next deleted them.
- **Cause.** An overtaken import was dropped, which is not the same as running it and then its successor.
- **Fix.** It is committed as any other, and its patch ends every staged row that does not give way. See [the serial order of commits](../serial-commits.md).
- **Test.** `test_an_overtaken_import_deletes_what_it_would_have_replaced` and `test_overlapping_imports_of_a_table_equal_the_same_calls_in_turn` in `tests/transfers/test_serial_order.py`.
- **Cost.** Its commit now copies the winning rows, as that of files does. If only additions overtook it and it has a row that nothing later wrote, it is refused. It waits for a rolling upgrade to finish.

# A second column of IDs deleted the rows of the first

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: one version was imported by two columns, and the second import deleted all rows of the first.
- **Cause.** A table's record did not say which column it was read by.
- **Fix.** The record has the column. One from 0.7.0 takes its collection's only column, or else must still have most of its rows. So must a table whose column was renamed. See [followed tables](../followed-tables.md).
- **Test.** `test_each_column_of_ids_is_followed_by_itself` and `test_a_column_of_ids_may_be_renamed`.
- **Cost.** Two more fields in the record.

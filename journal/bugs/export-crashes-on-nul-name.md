# A NUL in a column's name crashed the export

- **Found by** a model testing the clients (`export-crashes-on-nul-name`).
- **Showed** as an internal error.
- **Cause.** `pa.table(batch)` goes through Arrow's C interface, which ends a name at a NUL.
- **Fix.** Tables are made with `from_batches`.
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** None that was noticed.
- **Tried.** Changing only the empty first table, as was first suspected.

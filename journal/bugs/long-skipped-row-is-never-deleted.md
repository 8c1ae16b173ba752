# A table's row that over 1,000 imports had skipped was never deleted

- **Found by** a reviewer of table imports (a model), from reading.
- **Showed** as a row that stayed after the table had deleted it, with exit 0. Its newer versions had been bad, and `--on-bad-row skip` had left them out.
- **Cause.** A skipped row keeps its older version, and so that version's turn. A table's record kept only the last 1,000 turns at each import of a whole version, so the row ceased to count as the table's.
- **Fix.** An import that skips rows keeps all of the table's turns, as an addition does.
- **Test.** `test_a_row_that_any_number_of_imports_have_skipped_is_deleted_in_the_end` in `tests/transfers/test_serial_order.py`.
- **Cost.** A compressed bit for each turn, until an import skips nothing. The format is unchanged.

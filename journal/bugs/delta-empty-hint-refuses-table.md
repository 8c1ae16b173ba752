# An empty `_last_checkpoint` refused a Delta table

- **Found by** a tester of the connectors (a model).
- **Showed** as "Expecting value: line 1 column 1".
- **Cause.** A hint that is written in place was taken for a part of the table.
- **Fix.** Without a sound hint, the library gets the whole log.
- **Test.** `test_deltas_hint_may_be_cut_short` in `tests/readers/test_table_histories.py`.
- **Cost.** None.

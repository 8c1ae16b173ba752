# A data set lost the IDs of pandas' range index

- **Found by** a tester of the connectors (a model).
- **Showed** as picks that were row numbers, with no warning.
- **Cause.** Only each file's own metadata has that index, and the piece had the data set's schema without it.
- **Fix.** Each piece has its file's index, cut to its row group if need be. A Lance table or a scanner has one writer's range for rows that may be others, so it is not numbered without `--as-given`.
- **Test.** `test_each_file_has_the_ids_of_its_own_index` in `tests/readers/test_data_sets.py`, `test_an_index_that_may_not_fit_is_not_replaced_by_row_numbers` in `tests/readers/test_data_sets.py`.
- **Cost.** None.

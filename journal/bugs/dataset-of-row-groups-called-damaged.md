# A data set of some row groups was called damaged

- **Found by** a tester of the connectors (a model).
- **Showed** as "it is damaged or has changed".
- **Cause.** Arrow counts the whole file's rows for such a fragment.
- **Fix.** Each of those row groups is a piece, with the footer's count.
- **Test.** `test_some_row_groups_of_a_file` in `tests/readers/test_data_sets.py`.
- **Cost.** None.

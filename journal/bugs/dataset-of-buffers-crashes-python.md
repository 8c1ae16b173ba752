# A data set of buffers crashed Python

- **Found by** a tester of the fixes (a model).
- **Showed** as a segmentation fault in `medoid.select`.
- **Cause.** The new check for a table's loose files asked for the data set's filesystem, and Arrow crashes if there is none.
- **Fix.** Such a data set is read as any stream of rows.
- **Test.** `test_a_data_set_of_buffers_is_read` in `tests/readers/test_data_sets.py`.
- **Cost.** None.

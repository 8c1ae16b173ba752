# A table's loose files passed as a data set, or through links

- **Found by** a tester of the clients (a model).
- **Showed** as 100 rows of a table that had 60.
- **Cause.** Objects never came to the guard against loose files, and the guard followed only links to folders.
- **Fix.** A data set's files pass the guard as named files do, with a filter, in a union and in `medoid.select` too. The guard also looks above a link's target.
- **Test.** `test_a_tables_loose_files_are_refused_however_they_come` in `tests/readers/test_data_sets.py`, `test_so_they_are_in_a_bucket_but_for_the_current_ones` in `tests/readers/test_data_sets.py`, `test_deltas_own_data_set_has_just_its_rows` in `tests/readers/test_data_sets.py`.
- **Cost.** A few requests for each folder. A `Scanner` and a `LazyFrame` do not tell their files, so they still pass.

# `insert(series)` took labels for IDs, and erased their entries

- **Found by** a tester of files and annotations (a model).
- **Showed** as ten erased labels and none of 50 new ones stored, while the call returned 50.
- **Cause.** Whatever is no table is taken for the IDs, and entries with no column were accepted.
- **Fix.** `insert` refuses IDs without any column, as an import does, and says how to pass a series.
- **Considered.** Taking the series' index as the IDs. A series whose index is only the row numbers would then label other rows. Refusing such rows over HTTP too, but there a key that is left out means null, and encoders leave nulls out.
- **Test.** `test_a_series_of_labels_erases_no_entry` in `tests/client/test_files_beside_rows.py`.
- **Cost.** A program that cleared entries so must use `delete`, or name a column of nulls.

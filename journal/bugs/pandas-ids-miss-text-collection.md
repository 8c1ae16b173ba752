# IDs spelt `20.0` missed a collection whose IDs are digits as text

- **Found by** a tester of the clients (a model).
- **Showed** as a `delete` and an annotation that fitted no row, with exit 0.
- **Cause.** The `.0` was dropped only for a collection of integers.
- **Fix.** Rows, entries and lists in that spelling are refused where the IDs are texts, and the message names both readings.
- **Considered.** Dropping the `.0`. A list of the sections `1.0` and `2.0` would then delete the rows `1` and `2`.
- **Test.** `test_integers_in_pandas_spelling_do_not_miss_rows_whose_ids_are_texts` in `tests/readers/test_whole_input.py`.
- **Cost.** A CSV file whose unquoted text IDs really all end in `.0` needs another format.

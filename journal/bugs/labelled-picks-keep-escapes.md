# Labels on a CSV file of picks missed IDs that start like a formula

- **Found by** a tester of the clients (a model).
- **Showed** as half of 20 labels that fitted no row, though the same file was right as a list.
- **Cause.** Only lists lost the `'` that `--out` puts before such IDs, once the file no longer had all of a result's columns.
- **Fix.** The reader removes it from the IDs of lists and entries alike. Other columns keep it, since there it may be a user's own text.
- **Test.** `test_ids_that_were_cut_out_of_a_result_lose_their_escapes` in `tests/readers/test_entries.py`.
- **Cost.** None.

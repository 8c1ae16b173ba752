# In a JSON matrix, a column of IDs became part of each vector

- **Found by** a tester of the clients (a model).
- **Showed** as a `dedup` that kept 1 of 100 unrelated rows, with only a note.
- **Cause.** The key that the reader makes up for bare arrays, and pandas' `data`, counted as the file's word that these are the vectors.
- **Fix.** With no other column they do not, so such numbers are refused as in `.npy` and CSV. `--vector-column '*'` takes them as they are.
- **Test.** `test_a_json_matrix_with_a_column_of_ids_is_refused` in `tests/readers/test_whole_input.py`.
- **Cost.** None.

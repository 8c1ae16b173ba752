# An empty text in a folder's name became null

- **Found by** a tester of the clients (a model).
- **Showed** as rows that `license != 'nc'` dropped, and DuckDB passed.
- **Cause.** Only an export's folders kept the two apart.
- **Fix.** Every folder does, as their writers do.
- **Test.** `test_an_empty_text_in_a_folders_name_is_no_null` in `tests/client/test_which_ids.py`.
- **Cost.** None.

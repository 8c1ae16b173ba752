# Labels with commas were merged as numbers

- **Found by** a tester of the clients (a model).
- **Showed** as one group for `2,1` and `2,10` in a TSV file.
- **Cause.** The check for versions and the note on padded numbers ignored a decimal comma.
- **Fix.** Both now heed it. Distrusting the comma wherever another cell has a point would have been wrong: a spreadsheet rewrites the numbers, and leaves the vectors' text alone.
- **Test.** `test_labels_with_commas_are_not_merged_as_numbers` in `tests/client/test_which_ids.py`.
- **Cost.** None.

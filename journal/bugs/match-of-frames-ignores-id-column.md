# A frame to match was not read with the rows' options

- **Found by** a tester of the clients (a model).
- **Showed** as row numbers in `nearest`, where the test set had keys.
- **Cause.** Only files passed their options on, and only to files.
- **Fix.** `Points` keeps its options however it was made, and a table is read with them as a file is.
- **Test.** `test_a_frame_to_match_is_read_as_the_rows_were` in `tests/client/test_which_ids.py`.
- **Cost.** None.

# A file name that is not UTF-8 was an internal error on the nodes

- **Found by** a tester of the clients (a model).
- **Showed** as exit 1 with a UnicodeEncodeError.
- **Cause.** Messages between nodes cannot hold such a name.
- **Fix.** The nodes refuse the file as bad input, as a client does. Errors and notes show such bytes as escapes.
- **Test.** `test_a_name_that_is_not_utf8_is_bad_input` in `tests/transfers/test_unsteady_stores.py`.
- **Cost.** None.

# `wait(columns=)` gave no columns for a generator

- **Found by** a model testing the fixes to downloads (`columns-generator-gives-none`), before any release had them.
- **Showed** as a result with no columns, and no error.
- **Cause.** The search for a comma in the names used the iterator up.
- **Fix.** It is read once, into a list.
- **Test.** `test_columns_may_come_from_an_iterator` in `tests/client/test_downloads.py`.
- **Cost.** None.

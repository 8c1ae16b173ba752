# An export that was split by a column of text came back with other values

- **Found by** a model testing the fixes to files (`export-split-changes-values`).
- **Showed** as "01" and "1" both read as the integer 1.
- **Cause.** The export recorded only its attributes' names, and the folders' values were guessed.
- **Fix.** It records their types and origins too.
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** None. Split exports of 0.3.0 have no record, and their folders' types are still guessed.
- **Tried.** Nothing that failed.

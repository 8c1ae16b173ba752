# A missing vector still shifted row numbers in two kinds of file

- **Found by** a model testing the fixes to files (`missing-vector-still-shifts-rows`).
- **Showed** as picks that named other rows.
- **Cause.** An empty line was passed over in a lone column with no header, and `[]` among lines of `[[...]]`.
- **Fix.** Both are bad rows, and keep their numbers.
- **Test.** `tests/readers/test_look_alikes.py`.
- **Cost.** A stray blank line amid such a CSV file is now a bad row.
- **Tried.** Nothing that failed.

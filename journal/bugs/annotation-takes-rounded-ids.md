# An annotation took IDs that a spreadsheet had rounded

- **Found by** a tester of files and annotations (a model).
- **Showed** as entries that fitted no row, so that 19 of 40 picks were flagged rows.
- **Cause.** The annotations' own reader never asked whether the column could be the ID.
- **Fix.** See [one way to read a table](../one-way-to-read.md).
- **Test.** `test_what_a_spreadsheet_has_left_is_refused` in `tests/readers/test_entries.py`.
- **Cost.** None.

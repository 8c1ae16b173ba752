# A list of IDs beside an annotation's files erased those entries

- **Found by** a tester of files and annotations (a model).
- **Showed** as 10 of 200 scores that were null, with exit 0 and no note.
- **Cause.** An annotation's files were found as lists of IDs are, so each line of any `.txt` file became an entry of nulls.
- **Fix.** A file holds entries only if it has IDs and values. In a folder any other is named as left out, in whatever format, and by name it is refused ([one way to read a table](../one-way-to-read.md)).
- **Test.** `test_what_cannot_hold_entries_is_named_as_left_out` in `tests/readers/test_entries.py`.
- **Cost.** None.

# An update undid the edits of rows that had not changed

- **Found by** a tester of updates and annotations (a model).
- **Showed** as 10 of 10 deleted false alarms back, and all notes gone, after one row was added to a block list.
- **Cause.** Once the list had a new epoch, every row with no entry there was matched again.
- **Fix.** Merges keep the epoch that was read. A row is judged only if it passes now, did not then, and has no entry.
- **Test.** `tests/cluster/test_changes.py`: `test_only_rows_that_begin_or_cease_to_pass_are_judged`.
- **Cost.** The annotation's outdated entries stay on disk until the update, and format 8. See [the design](../what-has-changed.md).

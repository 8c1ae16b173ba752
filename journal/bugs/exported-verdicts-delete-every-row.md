# Exported verdicts, given to `delete --ids`, deleted every row

- **Found by** a tester of files and annotations (a model).
- **Showed** as 0 of 120 rows left, of which 100 had been kept. A second tester found it again with two exports in one folder (`split-verdicts-delete-every-row`).
- **Cause.** The guard needed both `kept` and `representative`, and judged one file at a time, without its folders' names.
- **Fix.** The values of `kept`, or of `NAME.kept`, are gathered over all the files of a path, from their columns and their folders. Only one kind may be there. Dropped rows beside rows with no verdict count as one kind.
  A table in a folder such as `id=7` no longer gives its one other column as the IDs.
- **Left.** The table of a job that dropped nothing has the same bytes as one that was filtered, and is read.
- **Test.** `test_verdicts_of_both_kinds_are_refused_however_they_are_saved` in `tests/readers/test_meant_ids.py`.
- **Cost.** A user's own list with a mixed column named `kept` must be saved without it.

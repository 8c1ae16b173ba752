# Verdicts of 0.6.0 dropped new rows silently

- **Found by** a reviewer of the known issues (a model).
- **Showed** as none of 100 new rows among the kept.
- **Cause.** They have no judged epoch, and passed as plain data.
- **Fix.** They are known by their columns and their request's ID. A row with no entry counts as unjudged, and so does every row of a match.
- **Test.** `tests/golden/test_stored_unfinished.py`: `test_its_verdicts_are_not_read_for_rows_that_come_later`.
- **Cost.** Such a match must be saved again, or read with `--allow-unjudged`. A rewritten row still keeps its old verdict. See [the design](../what-has-changed.md).

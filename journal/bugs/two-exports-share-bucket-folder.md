# Two exports to one folder of a bucket both succeeded

- **Found by** an earlier tester (a model).
- **Showed** as both collections' rows in one folder, with no marker. The script depends on a slow request, and on a loaded machine it held even
  before the fix, so the test forces the order.
- **Cause.** After making its marker, an export looked only for files of its own partition count, and publishing never looked for strangers.
- **Fix.** Both steps apply the rule that a folder on a disk has: nothing but this export's files. An export that has come late takes its marker away
  again.
- **Test.** `test_an_export_whose_marker_lands_late_leaves_the_other_one_whole` in `tests/transfers/test_s3.py`.
- **Cost.** One more footer is read at the end.

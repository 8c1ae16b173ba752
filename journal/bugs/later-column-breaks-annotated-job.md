# A parent's later column breaks a job on earlier snapshots

- **Found by** a tester of annotations (a model).
- **Shows** as "internal error" in a job with `--with`, once the parent has a column with the name of the annotation's and another type.
- **Cause.** A merged segment has the later column, all null for the snapshot's rows, and it was cast to the annotation's type.
- **Fix.** A column with no value in the rows read is made anew, like one that is absent.
- **Test.** `tests/cluster/test_changed_names.py`. Its first form passed on the old code, since one new row was too few for a merge.
- **Cost.** None.

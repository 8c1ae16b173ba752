# A founding that two founders forgot never ended

- **Found by** a model testing the operator's tools (`founding-never-ends`).
- **Showed** as three running keepers and no catalog, after two were killed in the second in which the first began.
- **Cause.** The first counted as voting before any election, and empty disks found only when nobody votes. A kill between etcd's making its database
  and its log also left a disk that looked damaged.
- **Fix.** A founder whose etcd has never answered, and that hears an empty disk five times in a row, starts its admission again. Until then a marker
  says that its disk holds nothing.
- **Test.** `tests/operations/test_etcd_foundings.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

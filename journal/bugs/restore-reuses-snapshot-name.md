# After a restore an automatic snapshot's name stood for other rows

- **Found by** a model testing the operator's tools (`restore-reuses-snapshot-name`).
- **Showed** as two subsets for one seed and snapshot.
- **Cause.** The name was made of the epoch, and a restore gives the epochs since its backup to other writes.
- **Fix.** In a restored catalog the name ends in the first digits of the rows' digest.
- **Test.** `tests/data/test_restore_remains.py`: `test_an_automatic_snapshots_name_is_not_given_to_other_rows`.
- **Cost.** None. A name that a user gave after the backup is free again, as nothing is left that knows it.

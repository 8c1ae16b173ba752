# One file's bad row deleted that row of every file

- **Found by** a tester of the clients (a model).
- **Showed** as 396 of 399 rows after `--replace --on-bad-row skip` from `s3://bucket/run#3/*.npy`.
- **Cause.** Bad rows were matched with files by the name that messages show, and all that followed a `#` or `?` was hidden in it.
- **Fix.** They are matched by the ID that was made for them. A `#` in a store's key is also no longer hidden, so the bad row names its file.
- **Test.** `test_a_bad_row_deletes_only_its_own_id_whatever_the_folder_is_called` in `tests/transfers/test_s3.py`.
- **Cost.** None.

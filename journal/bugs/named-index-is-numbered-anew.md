# A frame's named index was passed over

- **Found by** a tester of the clients (a model).
- **Showed** as row numbers from `select --from`, for which `frame.loc` gave other rows.
- **Cause.** Only the two names of an unnamed index were looked for.
- **Fix.** The index's names come from pandas' record in the file. A named one that is not the row numbers is refused. It is not taken for the IDs, since `set_index('label')` is usual too.
- **Test.** `test_a_named_index_is_not_numbered_anew` in `tests/client/test_which_ids.py`.
- **Cost.** Such a file needs `--id-column` or `--as-given`.

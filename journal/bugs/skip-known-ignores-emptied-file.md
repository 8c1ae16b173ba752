# With `--skip-known`, an emptied file kept its rows

- **Found by** a tester of imports (a model).
- **Showed** under `--id-from-path` and `--replace`, with exit 0.
- **Cause.** An import ended early if no changed file had a row.
- **Fix.** It ends early only if it has no IDs to take either. An empty file becomes known only through `--replace`, since without that it has had no effect yet.
- **Test.** `tests/transfers/test_known_files.py`: `test_an_emptied_file_loses_its_rows_once_it_may_replace_them`.
- **Cost.** None.

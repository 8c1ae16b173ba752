# A shortened file kept its last rows if its first rerun had stopped

- **Found by** a tester of transfers (a model). Release 0.5.0 has it too.
- **Showed** with `--id-from-path`, when a file was mended to fewer rows, the rerun stopped at another file, and a third run succeeded.
- **Cause.** The second run had claimed the IDs, so the third saw nothing to replace, and made no deletes.
- **Fix.** An import replaces files if an unfinished run on the same paths was to.
- **Test.** `tests/transfers/test_known_files.py`: `test_a_shortened_file_loses_its_last_rows_though_its_first_rerun_stopped`.
- **Left.** If the second run is abandoned first, the third needs `--replace` to delete those rows.

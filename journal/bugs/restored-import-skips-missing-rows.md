# An import that spanned a restore was finished without all its rows

- **Found by** a tester of imports (a model).
- **Showed** as a rerun with `--skip-known` that passed over every file.
- **Cause.** The client compared the counts after it had finished the import, which made the files known. Without `--skip-known`, the rerun started over.
- **Fix.** The client says what it has sent, and the import stays unfinished if rows are missing or a restore came after its first delete. The rerun then resumes it.
- **Test.** `tests/client/test_import_restores.py`, both tests.
- **Cost.** None.

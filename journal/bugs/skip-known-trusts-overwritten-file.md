# A file stayed known after another version had been partly imported

- **Found by** a tester of imports (a model).
- **Showed** as the bad version's rows, which no later run mended.
- **Cause.** Only finished imports counted, and a client noted its files last.
- **Fix.** Files are noted before the first part. Those of an unfinished or abandoned import are no longer known if their version differs. If it is the same, they are read again only where they correct another such file.
- **Test.** `tests/transfers/test_known_files.py`: `test_a_file_is_not_known_once_another_version_was_partly_imported` and the next.
- **Cost.** An abandoned import's marks stay until finished ones cover them.
- **Set aside.** Forgetting all the files of such an import. One run without `--skip-known`, stopped at once, would then bring every deleted row back on the next day.

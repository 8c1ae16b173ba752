# `--skip-known` trusted corrections that a stopped import of other paths had overwritten

- **Found by** a tester of transfers (a model). Release 0.5.0 has it too.
- **Showed** when one file of a folder was imported by name, stopped and was abandoned. The folder's next import left the corrected rows out of that file, and passed over the file of corrections.
- **Cause.** Only the files of the stopped import itself were doubted.
- **The attempt** recorded which files such an import had, and read again the known files that share IDs with them.
  A tester (a model) showed that this undoes the deletes, updates and purges of all their rows, even if the stopped import wrote no shared ID. That is worse, so it was undone.
- **Next.** Write only the shared IDs, and only in place of the stopped import's own rows, as a [repeat](excerpt-undoes-landed-corrections.md) does for an excerpt's.
- **Test.** `tests/transfers/test_known_files.py`: `test_a_known_file_is_read_again_once_if_a_stopped_import_overwrote_its_corrections`, expected to fail.
- **Closed in 0.7.0** by [staged imports](../staged-imports.md). A stopped import has overwritten nothing. Test: `test_a_stopped_import_overwrites_no_correction_of_a_known_file`.

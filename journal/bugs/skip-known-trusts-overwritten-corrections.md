# `--skip-known` trusted corrections that a stopped import of other paths had overwritten

- **Found by** a tester of transfers (a model). Release 0.5.0 has it too.
- **Showed** when one file of a folder was imported by name, stopped and was abandoned. The folder's next import left the corrected rows out of that file, and passed over the file of corrections.
- **Cause.** Only the files of the stopped import itself were doubted.
- **Fix.** The list of known files now says which files such an import had, and which were brought before it. Those that share IDs with them are read again, once.
  An import that passed over known files has left their rows out, so it raises no doubt, and their deletes stand.
- **Test.** `tests/transfers/test_known_files.py`: `test_a_known_file_is_read_again_once_if_a_stopped_import_overwrote_its_corrections`.
- **Cost.** The list is up to twice as long after such an import.
- **Left.** A stopped import that passed over some known files, but was not given the file of corrections, raises no doubt either.

# With `--skip-known`, a new file took the IDs of a known one of its name

- **Found by** a tester of imports (a model).
- **Showed** as all the known file's rows gone, where a full import is refused.
- **Cause.** Known files left the list before the rules about the whole input were applied.
- **Fix.** All files are opened and checked, and only then are the known ones passed over. A file is also no longer known once a file in another place has taken its IDs.
- **Test.** `tests/transfers/test_known_files.py`: `test_known_files_count_in_the_rules_about_the_whole_input`; `tests/transfers/test_sequences.py`. Also `test_a_file_whose_ids_another_has_taken_is_not_known`.
- **Cost.** `--skip-known` opens every file, and reads its IDs. With `--id-from-path` a file takes 32 bytes of the catalog in place of 16.

# With `--skip-known`, a shard that counted from 0 replaced a known one's rows

- **Found by** a tester of imports (a model).
- **Showed** as exit 0 where a full import is refused.
- **Cause.** Known files left the list before the rules about the whole input were applied.
- **Fix.** All files are opened and checked, and only then are the known ones passed over.
- **Test.** `tests/transfers/test_known_files.py`: `test_known_files_count_in_the_rules_about_the_whole_input`; `tests/transfers/test_sequences.py`.
- **Cost.** `--skip-known` opens every file, and reads its IDs.

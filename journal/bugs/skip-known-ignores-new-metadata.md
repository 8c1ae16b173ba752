# `--skip-known` passed over tables that were now given `--metadata`

- **Found by** a tester of the clients (a model).
- **Showed** as attributes on the rows of only one shard, with exit 0.
- **Cause.** Known tables were dropped before they were paired with their metadata.
- **Fix.** A file is looked up only once the whole input is laid out, as in [the plan](../import-plans.md).
- **Test.** `tests/transfers/test_known_files.py`: `test_tables_are_not_known_once_they_are_given_metadata`.
- **Cost.** `--skip-known` opens every file.

# A pattern joined all versions of a table

- **Found by** a tester of the clients (a model).
- **Showed** as deleted rows among the picks of `--from 't/metadata/*.metadata.json'`.
- **Cause.** Tables were told apart by their place and their version.
- **Fix.** Paths that give different pieces for one place are refused.
- **Test.** `test_two_versions_of_a_table_are_not_joined` in `tests/readers/test_table_histories.py`.
- **Cost.** None.

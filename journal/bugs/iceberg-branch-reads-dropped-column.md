# A branch of Iceberg was read with outdated columns

- **Found by** a tester of the connectors (a model).
- **Showed** as the old model's vectors for `--table-version main`, with exit 0.
- **Cause.** A branch was read as its snapshot, as PyIceberg does too, but a change of columns makes no snapshot.
- **Fix.** A branch has the table's present columns, as the specification says.
- **Test.** `test_a_branch_of_iceberg_has_the_present_columns_and_a_tag_its_own` in `tests/readers/test_table_histories.py`.
- **Cost.** None.

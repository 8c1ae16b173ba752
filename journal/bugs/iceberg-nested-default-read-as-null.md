# A struct's field lost its default

- **Found by** a tester of the connectors (a model).
- **Showed** as a filter that passed 10 of 40 rows.
- **Cause.** Defaults and partitions' values filled only the top columns.
- **Fix.** One function fills a missing field at any depth.
- **Test.** `test_a_field_that_was_added_to_a_struct_has_its_default` in `tests/readers/test_table_histories.py`.
- **Cost.** Such pieces get new marks, so `--skip-known` reads the table again and mends the nulls. A node of 0.7.0 still reads nulls during an upgrade.

# `--replace` did nothing once the new table had been imported without it

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: a user followed the note's advice, and the earlier table's rows stayed.
- **Cause.** The option was heeded only if no record was the same table's.
- **Fix.** It means every earlier table in that place, by the same column of IDs. It is part of the plan's name, so no run inherits it. See [followed tables](../followed-tables.md).
- **Test.** `test_replace_means_every_table_that_was_in_that_place` and `test_each_run_says_itself_whether_it_replaces`. An older test required that only the last such table be replaced.
- **Cost.** It now deletes the rows of all earlier tables in that place.

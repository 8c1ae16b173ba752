# `medoid run` refused two tables in `--from`

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: exit 2 with two tasks, where one task answered.
- **Cause.** The rule that an import follows one table also bound the one-off collection.
- **Fix.** That collection takes any number, and follows none of them. See [followed tables](../followed-tables.md).
- **Test.** `test_a_one_off_collection_takes_several_tables`.
- **Cost.** None.

# `--as-given` silently ended the following of a Lance table

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: after a compaction and a cleanup, the weekly import no longer deleted rows.
- **Cause.** The option answered a doubt that the user had never been asked about.
- **Fix.** It only says that a table in another place is a copy. A doubt in the same place is settled by the rows. See [followed tables](../followed-tables.md).
- **Test.** `test_lance_is_followed_through_its_upkeep` and `test_lance_with_no_past_and_few_of_the_rows_is_refused`.
- **Cost.** A cleaned table that has lost most of its rows is refused, and only when its import ends.

# The 2,001st import of a followed table read it all again

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: `--skip-known` undid corrections and deletes, with no note.
- **Cause.** The record could list only 2,000 turns, and a whole read made room.
- **Fix.** Further turns are a compressed bit each. Ranges would not do, since two tables that take turns have none. See [followed tables](../followed-tables.md).
- **Test.** `test_any_number_of_additions_undo_nothing`.
- **Cost.** Such a record is of format 8, and has at most 125 KB of bits.

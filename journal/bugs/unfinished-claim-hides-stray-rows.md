# A stopped import hid rows that had come with their IDs

- **Found by** a tester (a model).
- **Showed** as an export's rows overwritten by a mended shard, without `--replace`.
- **Cause.** Such rows were looked for only under names that nothing claimed, and the claim of an unfinished import counted.
- **Fix.** Only a finished claim spares the search. A run that resumes ignores what it finds, since it gives way to later rows. An import's note of such rows now goes with it if it is abandoned.
- **Tests.** In `tests/client/test_unfinished_claims.py`, `test_a_stopped_import_does_not_hide_rows_that_came_with_their_ids` and the next.
- **Cost.** A run that resumes searches the collection's keys again, as its first run did.

# A forgotten `--id-column` made an attribute the ID

- **Found by** a tester of the clients (a model).
- **Showed** as 100 of 100 earlier rows replaced, with exit 0. The IDs had come from `key`, and `id` was an attribute.
- **Cause.** Lists and annotations' files were checked against the collection's columns, but imports and inserted frames were not.
- **Fix.** A guess is refused if the input also has the column that gave the IDs before. The first try refused every column that had been an attribute. It failed the random histories, since corrections to rows from `--id-from-path` come under `id`, which their files had too. An Arrow body over HTTP is not checked.
- **Test.** `test_a_column_that_gave_no_ids_so_far_must_be_named` in `tests/client/test_which_ids.py`.
- **Cost.** Such a column must be named, also where it is meant. The first insert of a frame into an annotation makes one more call.

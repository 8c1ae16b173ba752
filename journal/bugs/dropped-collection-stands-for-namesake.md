# A dropped `Collection` stands for a later one of its name

- **Found by** a tester of the Python client (a model).
- **Shows** in `annotate` and in `match(against=collection)`, which used the later collection.
- **Cause.** Both sent only the name.
- **Fix.** `annotate` sends the parent's uid, as every other call does. A match checks the uid in the job's `reads`, and is cancelled if that is another.
- **Test.** `tests/cluster/test_changed_names.py`.
- **Cost.** One more request before such a match.

# A filter on `id` changes its meaning under `--with`

- **Found by** a tester of the clients (a model).
- **Shows** when a collection and its annotation both have an attribute `id`: the filter then tests the rows' IDs.
- **Cause.** A name that several collections have was only left undefined, and `id` and `vector` are always defined.
- **Fix.** A job or an export that names such a column bare is refused, with the choices.
- **Test.** `tests/cluster/test_changed_names.py`.
- **Cost.** None.

The joined schema alone cannot tell this case, since attributes from JSON may be named `meta.id` and `user.id`. So the check is made where the snapshots are joined.

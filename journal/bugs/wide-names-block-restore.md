# One wide schema made every backup impossible to restore

- **Found by** a model testing what the code assumes of libraries (`wide-names-block-restore`).
- **Showed** as "a name or a record is too long for the catalog", also with `--skip-lost`.
- **Cause.** A collection's record and its head each hold the schema, and a restore wrote both in one request to etcd.
- **Fix.** It writes the head, then the collection. Earlier backups need no change.
- **Test.** `tests/data/test_restore_guards.py`, the first.
- **Cost.** One more request to etcd for each collection.

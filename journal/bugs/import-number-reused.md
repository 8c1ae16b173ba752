# After a restore an old importer could write to, or finish, another's import

- **Found by** reading the code (a lead with no script).
- **Showed** in a test: two imports that began on either side of a restore had one ID.
- **Cause.** An import's ID was its number, and a restore puts the count back. The millionth import could also never end.
- **Fix.** IDs have a random part, once no coordinator of 0.3.0 is left. The millionth import is refused by name, and so is a `--request-ttl` that
  etcd cannot grant.
- **Test.** `tests/data/test_meant.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

# The read of a Lance table outlived its keys

- **Found by** a tester of the connectors (a model).
- **Showed** as exit 2 with `ExpiredToken`, on every run.
- **Cause.** Lance got one copy of keys that botocore renews.
- **Fix.** The client opens the version again when the keys have changed. A fragment that fails is opened again at the row where it stopped, until it fails twice at one row. Lance is now also given a private endpoint of Amazon's, and `requester_pays`, which no test can reach.
- **Test.** `test_lance_is_read_on_with_new_keys` in `tests/readers/test_tables_in_buckets.py`.
- **Cost.** A damaged fragment in a store is tried twice.

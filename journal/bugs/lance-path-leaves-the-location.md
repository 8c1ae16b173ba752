# The nodes read a Lance table outside the team's location

- **Found by** a tester of the connectors (a model).
- **Showed** as 100 of 100 rows of another team's table, once one empty key `%2e%2e/OTHER/_versions/1.manifest` lay in the team's own folder. A client also read `t` for `t#b`, and `t a` for `t%20a`.
- **Cause.** The guard took the path as a key, and Lance decoded the same text as a URL.
- **Fix.** The key is escaped before Lance gets it, and the URL of a Lance or Delta object is decoded before the nodes get it. We could test only S3, so in other stores the nodes leave a path with `%`, `\`, `?` or `#` to the client. The same mistake let a log in a bucket name a file of the client's disk as `local:///`. That check now asks the filesystem, and not the spelling.
- **Test.** `test_a_key_is_not_taken_for_a_url` in `tests/readers/test_tables_in_buckets.py`, `test_a_log_in_a_bucket_names_no_file_of_this_machine` in `tests/readers/test_tables_in_buckets.py`.
- **Cost.** A table that 0.7.0 followed as an object, under a URL with escapes, looks moved once.

# On an object store, a pattern passed over keys with two slashes

- **Found by** a model testing the clients (`s3-pattern-skips-double-slash`).
- **Showed** as 100 of 300 rows, with exit 0. An earlier fix of patterns caused it for `**`.
- **Cause.** Patterns were matched by a walk of folders, which cannot enter an empty name.
- **Fix.** They are matched against the store's own listing of keys, with repeated slashes taken as one.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** A pattern of several levels lists every key under its fixed start.

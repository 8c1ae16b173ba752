# Unfinished imports of wide rows stopped a collection and all backups

- **Found by** a tester of limits (a model).
- **How it showed.** With 256 long names of attributes and 38 unfinished imports, every seal, snapshot and backup failed with "a reply is longer than 6,291,456 bytes". `status` said that all was well.
- **Cause.** Each import's record has its schema, and two transactions read all of a collection's imports in one reply.
- **Fix.** The catalog's client pages every range in a transaction that only reads, at that transaction's revision. A snapshot's write no longer reads the imports beside it.
- **A second fault,** which the test found: with names in a script of three bytes a character, no import could begin. The limit on a request was etcd's, but was applied after base64 had added a third.
- **Test.** `tests/data/test_wide_imports.py`, and `test_a_transaction_reads_a_long_range_whole_and_at_one_moment` in `tests/catalog/test_etcd.py`.
- **Cost.** Beside 100 such imports, each seal and snapshot reads 20 MB or more from etcd. A snapshot that loses a race makes one more trip.
- **Open.** Each such import keeps about 0.7 MB in the catalog, which the steward's rounds read again and again. On cores with a load of ten each, etcd fell behind at 23 imports. Storing a schema once would cure that, but needs a new format.

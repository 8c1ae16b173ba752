# `--skip-known` kept a correction that had been withdrawn

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: a later file stopped correcting a row, and the collection kept a row that no file had.
- **Cause.** Nothing recorded that a file had corrected another.
- **Fix.** Two more marks say which IDs it corrected. If a changed version may lack one, the import is refused, with both ways on. See [followed tables](../followed-tables.md).
- **Test.** `test_a_withdrawn_correction_is_not_passed_over`. It replaces a test that required the bug. The fault tests' loader withdrew corrections too, and now keeps them when it rewrites a file.
- **Cost.** With `--as-given`, an import of several files now reads their IDs first, as others do. Of over 4,194,304 rows, large files are only sampled, which an expected failure shows.

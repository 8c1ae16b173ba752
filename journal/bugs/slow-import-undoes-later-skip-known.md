# A slow import undid a file that had been put back

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: the later `--skip-known` passed over the file, and the earlier import of its bad version then landed.
- **Cause.** Passing over a file left no trace.
- **Fix.** An import records the marks that it passes over. Of it and an earlier import of another version, the one that commits last is refused. See [followed tables](../followed-tables.md).
- **Test.** `test_a_slow_import_does_not_undo_a_file_that_was_put_back`, and the two tests after it.
- **Cost.** 16 bytes for each such file, until no earlier import is unfinished. The records are of format 8.

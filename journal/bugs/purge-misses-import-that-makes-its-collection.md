# A purge missed an import that had yet to create its collection

- **Found by** a tester of the write path (a model).
- **Showed** as a purged row that was served. Its collection had been dropped, and an earlier import then created it anew.
- **Cause.** The purge looked for imports under the uid of the dropped collections' stand-in. The import's turn was under the uid that it had reserved.
- **Fix.** A purge of a name with no collection bars the reserved uid's turns, and requires that the reservation is unchanged. The bar has the IDs in both types, and holds only if the same team creates the collection.
- **Test.** `tests/data/test_purge_starts.py`: `test_an_import_that_had_yet_to_create_its_collection_leaves_the_row_out`, and the two after it.
- **Cost.** The bar's digests assume the default placement key, so an import with another one must start again.
- **Left.** The server cannot tell `--dropped` from a plain purge that found no collection. So one whose collection is created between the command's look-up and its request spares that collection.

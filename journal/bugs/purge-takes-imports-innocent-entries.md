# A purge took an import's entries that named no purged row

- **Found by** a tester of purges and annotations (a model).
- **Showed** as an import that ended with success, and lacked ten of its twenty entries.
- **Cause.** The old entries were purged by their IDs, which barred those IDs from every open import.
- **Fix.** Only the purged IDs are barred. A withdrawn entry's tombstone keeps its turn, so a later import wins over it.
- **Test.** `tests/data/test_purge_versions.py`: `test_an_imports_entries_that_name_no_purged_row_stay`.
- **Cost.** A scan of the annotation before its next snapshot, and format 8. See [the design](../purge-versions.md).

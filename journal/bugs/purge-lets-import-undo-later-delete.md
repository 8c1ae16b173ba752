# After a purge, an import brought deleted entries back

- **Found by** a tester of purges and annotations (a model).
- **Showed** as ten deleted entries that were back once an earlier import had ended.
- **Cause.** Erasing an entry's old versions also erased the next epoch's tombstones, which were the user's.
- **Fix.** A purge by value removes no version. It turns those that name the rows into tombstones.
- **Test.** `tests/data/test_purge_versions.py`: `test_a_delete_still_keeps_an_earlier_import_out`.
- **Cost.** A scan of the annotation before its next snapshot, and format 8. See [the design](../purge-versions.md).

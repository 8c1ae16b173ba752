# A purge took entries that were written after it

- **Found by** a tester (a model), from reading the code.
- **Showed** as an acknowledged insert into an annotation that was gone, if it named a purged ID and the purge was still erasing.
- **Cause.** The steward erased the entries of every epoch, whenever it got to the annotation.
- **Fix.** The sealer withdraws the entries before it seals any later write. A backup notes which imports came later.
- **Test.** `tests/data/test_purge_versions.py`: `test_entries_that_are_written_while_it_is_erasing_stay` and `test_a_later_import_is_still_spared`.
- **Cost.** A scan of the annotation before its next snapshot, and format 8. See [the design](../purge-versions.md).

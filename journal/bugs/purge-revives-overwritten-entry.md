# A purge let an import's earlier file win in an annotation

- **Found by** a tester of purges and backups (a model).
- **Showed** as entries of the first file that a later file had corrected.
- **Cause.** A late part loses only to the stored versions of a higher one. A purge of rows checks for that, and the purges of entries that follow from it did not.
- **Fix.** Both go through one check, which holds the parts off meanwhile. The purge erases all else, and names the annotation until the import's gap is filled or it is abandoned.
- **Test.** `tests/data/test_purge_waits.py`: `test_entries_that_a_missing_part_could_bring_back_wait_for_their_import`.
- **Cost.** Another team's stopped import can keep a purge open.
- **Since 0.7.0** the purge does not wait. A staged entry that names a purged row becomes a delete, which outranks the missing part.
  `test_a_staged_entry_that_names_the_row_becomes_a_delete_that_outranks_a_missing_part` replaces that test. The original scene now needs `--as-given`, since its second file replaces all rows of the first.

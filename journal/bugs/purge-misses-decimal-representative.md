# A purge missed IDs that a column stored as decimals or times

- **Found by** a tester of purges and backups (a model).
- **Showed** with arXiv's IDs: 2301.00123 stayed in `representative` of an annotation from CSV.
- **Cause.** The search compared numbers only with those IDs that spell an integer, and times by how Arrow prints them.
- **Fix.** The IDs are read as the column's type. That also reaches annotations that are stored already, which a change to the import would not.
- **Test.** `tests/data/test_purge_lineage.py`: `test_ids_are_found_in_a_column_that_was_read_as_another_type`.
- **Cost.** Such a column cannot tell 2301.0012 from 2301.00120, so the purge of either takes the entries of both.

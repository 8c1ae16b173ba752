# New vectors that were added to an export were passed over

- **Found by** a tester of the clients (a model).
- **Showed** as an import of the old vectors, with exit 0. With no old ones, the file was refused because its IDs are no vectors.
- **Cause.** Arrow hands an export's record on to any table that is made from it, and the record named the column of vectors.
- **Fix.** It does so only while the table has no column that the export lacked. Otherwise the choice is made as for any table.
- **Test.** `test_vectors_that_were_added_to_an_export_are_not_passed_over` in `tests/readers/test_whole_input.py`.
- **Cost.** None.

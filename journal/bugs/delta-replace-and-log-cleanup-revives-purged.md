# A replaced Delta table became another one once its log was cleaned

- **Found by** a tester of the fixes (a model).
- **Showed** as purged rows that came back, and deleted ones that stayed, with exit 0.
- **Cause.** A table with another ID, whose log no longer had the imported version, counted as another table. Nothing had shown that.
- **Fix.** If it is past that version, it is in doubt, as a cleaned Lance table is. It is followed if it still has most of the rows, and refused otherwise.
- **Test.** `test_nor_does_it_once_the_log_has_been_cleaned` in `tests/transfers/test_table_identity.py`.
- **Cost.** Another table in that place needs `--replace` or another path, if its log has been cleaned that far.

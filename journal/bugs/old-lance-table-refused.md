# A table of Lance 0.7.5 was refused

- **Found by** a tester of the connectors (a model).
- **Showed** as a `TypeError`'s words, or as "damaged" with 82 rows of 92.
- **Cause.** The count came from metadata which those releases left out or got wrong.
- **Fix.** The library counts each fragment, once its files are open.
- **Test.** `test_a_table_whose_metadata_miscounts_its_rows` in `tests/transfers/test_table_histories.py`.
- **Cost.** None.

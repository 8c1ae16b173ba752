# An import of a data set mixed two versions of a file

- **Found by** a tester of the connectors (a model).
- **Showed** as a success with 10,000 rows of each version.
- **Cause.** Its files were pieces, which are trusted never to change.
- **Fix.** Such a piece is checked after each batch, as a plain file is.
- **Test.** `test_a_file_that_is_written_again_is_not_read_on` in `tests/readers/test_data_sets.py`.
- **Cost.** A request for each batch in a store, as by path.

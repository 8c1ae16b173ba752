# An export beside arrays became their metadata, and scrambled the IDs

- **Found by** a tester of the clients (a model).
- **Showed** as IDs that got other rows' vectors in a routine import, with exit 0.
- **Cause.** Any table of the right length in a folder is metadata, even before `ids.txt`. An export has its rows in the order of their hashes.
- **Fix.** A table that is not named like its array, or by `--metadata`, is refused if it is an export, or if it has the IDs of the folder's list in another order. The first table and list are compared.
- **Considered.** Refusing every export as metadata. But exporting the rows, and embedding them again file by file, is an ordinary way to change the model.
- **Test.** `test_a_table_in_another_order_is_not_taken_for_metadata` in `tests/readers/test_whole_input.py`.
- **Cost.** Those two are read once more.

# Metadata under `split=test/` lost that column

- **Found by** a tester of the clients (a model).
- **Showed** as 200 rows with a null `split`, and no note.
- **Cause.** Only the path of the vectors was searched for such folders.
- **Fix.** Both files' paths are. A column comes first, then the vectors' folder.
- **Test.** `test_the_folders_of_metadata_give_attributes` in `tests/readers/test_whole_input.py`.
- **Cost.** Such an import has one more attribute than before.

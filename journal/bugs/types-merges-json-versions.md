# `--types` respelled JSON numbers beside a text

- **Found by** a tester of files (a model).
- **Showed** as 1.10 and 1.1 both stored as "1.1".
- **Cause.** The refusal looked at the type of the whole column, which one quoted version had made text.
- **Fix.** The reader notes each column that has any float.
- **Test.** `test_json_numbers_beside_texts_are_not_respelled_as_versions` in `tests/client/test_which_ids.py`.
- **Cost.** None.

# An update forgot how to read its files

- **Found by** a tester of the clients (a model).
- **Showed** as row numbers in `nearest`, and edits gone.
- **Cause.** Files that were named again were opened without the noted options.
- **Fix.** They get those options. Without the note, a job that had `--id-column` is asked for it.
- **Test.** `tests/cluster/test_updates.py`: `test_files_that_are_named_again_are_read_as_before`.
- **Cost.** The cluster learns whether that option was given. See [the design](../what-has-changed.md).

# A missing folder `shard-1-of-3` went unnoticed

- **Found by** a tester of files and annotations (a model).
- **Showed** as two shards of three, with exit 0 and no word.
- **Cause.** Only the files' own names were counted.
- **Fix.** The innermost counted folder of each file is counted too, if there are several. One alone is a share that was asked for.
- **Test.** `test_folders_that_count_their_set_must_all_be_there` in `tests/readers/test_whole_input.py`.
- **Cost.** None.

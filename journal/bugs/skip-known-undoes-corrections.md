# With `--skip-known`, an earlier file replaced a later one's corrections

- **Found by** a tester of imports (a model).
- **Showed** after the earlier file was merely copied again.
- **Cause.** The later file was known, and so not written after it.
- **Fix.** The rows whose IDs a later known file has, in a sound row, are left out.
- **Test.** `tests/transfers/test_known_files.py`: `test_a_later_known_file_still_wins_and_is_not_written_again`. The model of the fault tests (`tests/faults/loader.py`) had the bug built in, and now lets every later file win.
- **Cost.** See [the plan](../import-plans.md).
- **Set aside.** Reading the later file again, which would undo deletes and purges of its rows.

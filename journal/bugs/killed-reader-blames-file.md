# A reader that was killed twice was reported as a damaged file

- **Found by** a developer (a model).
- **Showed** as exit 2 for a sound file.
- **Cause.** Any end of the reading process counted as a crash, also a kill for the machine's memory.
- **Fix.** Only the signals of a crash blame the file. After a kill the work is dealt again.
- **Test.** `test_a_reader_that_is_killed_twice_is_not_taken_for_a_damaged_file` in `tests/transfers/test_reading_process.py`.
- **Cost.** None.

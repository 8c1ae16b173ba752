# A paused reading process held up the imports that met its node

- **Found by** a model testing the child process that reads an import's files.
- **Showed** as an import of 300 rows that was still running after 85 s. A part's call would have timed out after an hour.
- **Cause.** The node answered its pings, so its work was never dealt again.
- **Fix.** The node ends a child that it has seen stopped for about 2 s, and reads the files in a new one.
- **Test.** `test_a_sound_file_is_read_again_if_its_process_fails` in `tests/transfers/test_reading_process.py`.

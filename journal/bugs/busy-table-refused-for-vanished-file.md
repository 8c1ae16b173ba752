# A table that was being written was refused

- **Found by** a tester of the connectors (a model).
- **Showed** as "No such file or directory" for a writer's temporary file.
- **Cause.** Every file under a folder was looked at before it was known to be a table.
- **Fix.** A file or folder that has gone since it was listed is passed over in a table, and still refused in a plain folder. Treating it as a dead link was tried first, but then a plain folder could lose a subfolder with only a note.
- **Test.** `test_files_that_are_no_part_of_a_version_may_come_and_go` in `tests/readers/test_table_histories.py`, `test_a_plain_folder_must_keep_its_files` in `tests/readers/test_table_histories.py`.
- **Cost.** None.

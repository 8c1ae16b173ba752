# `skip_known` passed over a changed file of a data set

- **Found by** a tester of the connectors (a model).
- **Showed** as the old labels, after a file of the same size was replaced under s3fs.
- **Cause.** Arrow gave no time for the file, and no time equalled no time. The file's place in the list was also part of its key, so a new first file made all the others unknown.
- **Fix.** A data set's file has the version that its path would have, with the store's tag, and is never known without one. Its key is its address.
- **Test.** `test_a_file_of_the_same_size_and_time` in `tests/readers/test_known_data_sets.py`, `test_a_file_with_no_version_is_never_known` in `tests/readers/test_known_data_sets.py`, `test_the_marks_of_release_0_7_hold_until_the_file_changes` in `tests/readers/test_known_data_sets.py`.
- **Cost.** A few more requests for each file. A mark of 0.7.0 is trusted once, since reading the file again would undo corrections.

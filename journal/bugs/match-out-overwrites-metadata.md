# `match --out` wrote over the metadata of `--against`

- **Found by** a tester of files and annotations (a model).
- **Showed** as a test set's IDs and labels gone, with exit 0.
- **Cause.** The command listed the files of `--against` by itself, and so knew nothing of the metadata that the reader finds beside them.
- **Fix.** It opens them once, spares every file that the reader took, and hands the open source to the job.
- **Test.** `test_a_match_spares_the_metadata_of_what_it_looks_for` in `tests/client/test_files_beside_rows.py`.
- **Cost.** None.

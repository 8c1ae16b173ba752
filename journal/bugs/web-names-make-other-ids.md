# A web file made IDs from its percent-encoded name

- **Found by** a tester of the clients (a model).
- **Showed** as one file stored twice, under `run 1` and `run%201`, despite `--replace`.
- **Cause.** Folders were decoded, and the file's own name was not.
- **Fix.** The name is decoded, and encoded again where the URL of its metadata is made from it.
- **Test.** `test_a_web_file_has_the_name_and_the_metadata_that_it_has_on_the_disk` in `tests/readers/test_same_file.py`.
- **Cost.** A file that 0.5.0 imported [keeps its encoded IDs](upgrade-doubles-web-file.md).

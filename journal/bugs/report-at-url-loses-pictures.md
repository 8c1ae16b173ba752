# A report that was written to a URL showed no pictures

- **Found by** a tester of the clients (a model).
- **Showed** as a `<base>` that led nowhere, with no warning.
- **Cause.** The URL was taken for a relative path.
- **Fix.** A `file://` URL becomes a path by the function that all writers use. A page in a store gets the pictures' folder as a `file://` URL.
- **Test.** `test_a_report_at_a_file_url_finds_its_pictures` in `tests/readers/test_same_file.py`.
- **Cost.** None.

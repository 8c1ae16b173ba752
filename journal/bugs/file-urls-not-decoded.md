# `file://` URLs were not decoded

- **Found by** an earlier tester (a model).
- **Showed** as a refused import of `Path.as_uri()`, and an export to a folder named `out%20put`.
- **Cause.** Each place cut off the prefix by itself.
- **Fix.** `decoded` turns such a URL into a plain path where it enters, in the client or over HTTP. A plain path is never decoded, so nothing is
  decoded twice. A path to write that holds a NUL is refused.
- **Test.** `test_a_file_url_is_decoded_once` in `tests/transfers/test_exporting.py`.
- **Cost.** A `file://` URL with a literal `%` needs `%25`.
- **Left.** `--recovery` is read as before, because decoding it would move the location of a running cluster.

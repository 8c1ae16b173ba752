# An export to a URL with two slashes could not be imported by that URL

- **Found by** a tester of the clients (a model).
- **Showed** as exit 0 for the export, and then "there is no file or folder".
- **Cause.** The nodes tidied the key, and the client and the readers did not.
- **Fix.** All writers tidy it. Readers take the key as it is spelt if that exists, since a store may really have such keys, and otherwise the tidy
  one.
- **Test.** `test_a_url_with_a_spare_slash_is_read_where_it_was_written` in `tests/transfers/test_s3.py`.
- **Cost.** None.

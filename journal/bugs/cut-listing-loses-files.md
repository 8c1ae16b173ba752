# A web folder's page that was cut short lost files

- **Found by** an earlier tester (a model).
- **Showed** as an import of 500 of 1,000 rows, with exit 0.
- **Cause.** A reply with neither a length nor chunks was refused for a file, but taken as it came for a page.
- **Fix.** Both ask one function whether a cut would show. A page without a length counts only if `</body>` or `</html>` follows its last link.
  Otherwise it is a lost connection, and is retried.
- **Test.** `test_a_page_without_a_length_counts_only_if_it_is_whole` in `tests/readers/test_same_file.py`.
- **Cost.** A server that sends neither a length nor a closing tag cannot be listed. Its files can be named.
- **Not chosen.** Refusing every page without a length would shut out ordinary CGI listings. Fetching it twice proves nothing if a proxy always cuts
  at one place.

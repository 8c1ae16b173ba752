# A result at a URL could not be refreshed

- **Found by** a tester of the clients (a model).
- **Showed** as "No such file or directory" for a file that `--out` had written.
- **Cause.** The URL was opened as a local path.
- **Fix.** It is read as other inputs are.
- **Test.** `tests/client/test_earlier_results.py`: `test_it_may_be_at_a_url`.
- **Cost.** None. See [the design](../what-has-changed.md).

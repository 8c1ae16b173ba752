# A stdout that was never open gave an internal error

- **Found by** a tester (a model).
- **Showed** as exit 1 with an AttributeError after `>&-`.
- **Cause.** Python then sets `sys.stdout` to None.
- **Fix.** The program puts a pipe without a reader in its place, so every command ends as with any closed stdout, with 141.
- **Test.** `tests/client/test_ordinary_calls.py`, `test_a_stdout_that_was_never_open_is_a_closed_one`.
- **Cost.** None.

# `--skip-known` passed over a file whose rows a loss had taken

- **Found by** a tester of the operator's tools (a model).
- **Showed** as 10 rows that stayed missing.
- **Cause.** Each path of `accept-loss` had its own list of consequences, and that for a lost insert lacked the known files.
- **Fix.** All paths call one function. Known files are forgotten only if rows go, since reading them again undoes corrections.
- **Test.** `test_a_file_is_read_again_once_a_lost_insert_has_taken_its_rows` in `tests/data/test_loss_consequences.py`.
- **Cost.** None.

# `--out` overwrote the result to refresh

- **Found by** a tester of the clients (a model).
- **Showed** as the only record of the earlier picks destroyed.
- **Cause.** That file was not among the inputs to spare.
- **Fix.** It is.
- **Test.** `tests/client/test_earlier_results.py`: `test_a_refresh_does_not_write_over_it`.
- **Cost.** A script that refreshed a file in place must write to another name. See [the design](../what-has-changed.md).

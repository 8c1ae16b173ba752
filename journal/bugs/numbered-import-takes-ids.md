# An import could invent IDs that the next one took

- **Found by** a model testing `medoid run` and the chart.
- **Showed** in the code: a second import with `row_numbers` would also count from 0, and replace the first one's rows.
- **Cause.** `--from` under `medoid run` needs numbered rows, and got them as a public option.
- **Fix.** The option is gone from Python and HTTP. Rows are numbered only in a collection with the random name that `--from` makes, which has one import and is dropped with the command. Allowing it for a first import only would still have let later rows, with IDs of their own, replace numbered ones.
- **Test.** `tests/transfers/test_importing.py`. `test_racing.py` checks that a second reader which skips ahead gives the same numbers.

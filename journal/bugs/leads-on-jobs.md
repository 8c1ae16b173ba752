# Three leads on jobs

- **Found by** a model testing jobs, which saw each once or by reading.
- **Showed** as a division by zero on rows that are all copies; an empty success when `--exclude` names every row; and an `rbf` job with k = n =
  128,891 that had not ended after 150 s.
- **Cause.** `Search.within` divided by the number of rows with a limit, and among copies all limits are 0. The empty success is right: there are as
  many picks as can be picked, and `excluded` and `points` say why.
- **Fix.** The divisor is at least 1. The other two are unchanged.
- **Test.** The last two tests of `tests/jobs/test_extremes.py`.
- **Cost.** None.
- **Tried.** The slow job did not repeat. With k = n = 128,891, on normal rows of 1 to 64 dimensions, copies and a long tail, eight jobs took 4 to 10
  s on two or three threads.

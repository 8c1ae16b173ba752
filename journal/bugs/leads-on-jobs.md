# Two leads on jobs

- **Found by** a model testing jobs, which saw each once.
- **Showed** as a division by zero on rows that are all copies, and an `rbf` job with k = n = 128,891 that had not ended after 150 s.
- **Cause.** `Search.within` divided by the number of rows with a limit, and among copies all limits are 0. The slow job's cause is not known.
- **Fix.** The divisor is at least 1.
- **Test.** `test_rows_that_are_all_copies_divide_nothing_by_zero`.
- **Cost.** None.
- **Tried.** The slow job did not repeat. With k = n = 128,891, on normal rows of 1 to 64 dimensions, copies and a long tail, eight jobs took 4 to 10
  s on two or three threads.

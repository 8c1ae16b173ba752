# Two leads on jobs

- **Found by** a model testing jobs, which saw each once.
- **Showed** as a division by zero on rows that are all copies, and an `rbf` job with k = n = 128,891 that had not ended after 150 s.
- **Cause.** `Search.within` divided by the number of rows with a limit, and among copies all limits are 0. The slow job's cause is not known.
- **Fix.** The divisor is at least 1.
- **Test.** `test_rows_that_are_all_copies_divide_nothing_by_zero`.
- **Cost.** None.
- **Tried.** The slow job did not repeat. With k = n = 128,891, on normal rows of 1 to 64 dimensions, copies and a long tail, eight jobs took 4 to 10
  s on two or three threads.
- **A third lead** was idle picks under `auto` with a target and many given points. It repeats, and is harmless. With 10,000 rows to represent, 5,000
  earlier picks and k = 1,000, 879 were idle, but no candidate could cover a row that was left, and the result warns. Nine thresholds from 0.76 to 0.86
  left 847 to 970 idle. With 15,000 other given rows `auto` left 165, and those nine 178 or more. `tests/client/test_auto_measures.py` has a small case.

## Not followed up

A model testing the fixes to subsets left three leads, none with a script.

- `auto`, measured in pieces, once gave a gamma of 2.41 where the whole sample gave 1.28.
- A `--min-gain` at the edge of the best gain, on 5,000 rows, once gave an empty list.
- The random estimate differs under `--avoid`.

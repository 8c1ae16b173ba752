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

## Three more

A model testing the fixes to subsets left them, none with a script.

- **`auto`, measured in pieces,** once gave a gamma of 2.41 where the whole sample gave 1.28. Such gaps repeat on near copies: 0.155 for 1.39. It looked for piles among
  only the random picks that it held, and added the others afterwards. Now each measurement reads them all, and seven such cases give the whole sample's number.
  Smaller gaps remain, of up to a quarter, on exact copies and with very uneven groups. It costs such a job up to three readings of the further picks for each turn, where it took one in all.
  The test is `test_near_copies_are_seen_among_random_picks_that_one_task_has_no_room_for`.
- **A `--min-gain` at the edge of the best gain** gave an empty list on 5,000 rows. It repeats, and [is fixed](min-gain-list-short-of-greedy.md).
- **The random estimate differs under `--avoid`.** That is harmless. It is documented to take no notice of the option, and on plain jobs it was the same to three places. With groups or
  a target the count of rows that pass sizes its sample, so it draws other subsets. On 32 jobs with 20,000 rows, k of 5 and 300, and few or many rows to avoid, it moved by
  at most 0.9% of the weight, which is within its stated error.

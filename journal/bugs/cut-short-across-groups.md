# A list with groups was said to be cut short when it was whole

- **Showed** as "k = 4,040 ended the list ... Raise k" on 404 rows, with 11 picks. No k made the warning go.
- **Found** by a model testing random requests against every row's true gain: 2 of the first 147.
- **Causes.** What was left to earn, and the spare candidates, were each summed over all groups, though a pick earns only in its own. And rows to avoid counted as spare in a group that had no other candidates left.
- **Fix.** The sums are kept for each group, and the root marks a group that took every candidate as spent (`jobs/cut_short.py`).
  That first fix missed a group with only rows to avoid, which has no pick to mark; the random requests showed it. The census now says whether any group with candidates got no pick.
- **Second fix.** With `--avoid`, a k of just the length of the whole list still warned: barred rows counted as spare candidates, and their weight as still to be earned.
  The scoring tasks of an open list now check rows against those to avoid, the worst served first, until they have shown a cut or checked all.
  Under `coverage` a barred row counts only if a spare candidate lies within both angles of a row to avoid, since no other could cover it.
  As without `--avoid`, the warning rests on a bound: it says that rows *may* be missing.
- **Third fix.** A job of up to 8,192 points checks that some row would really gain enough, but did not if it had a target. With up to as many candidates, the scoring tasks now send those too.
- **Open.** A larger job can still have `cut_short` when k was just enough. To rule that out takes the largest gain of any row, exactly, which is [all pairs](min-gain-list-short-of-greedy.md), and a fourth round.
  A sample would instead let a cut list pass for whole, which is worse. `test_nor_does_it_in_a_job_whose_rows_no_task_has_at_the_end` is expected to fail.
- **Test.** `tests/client/test_cut_short.py`.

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
- **Test.** `tests/client/test_cut_short.py`.

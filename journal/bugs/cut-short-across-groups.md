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
- **Fourth fix.** A larger job could still have `cut_short` when k was just enough. Its last task now reads the partitions, as a root may, and sums the candidates' exact gains until one has enough (`jobs/spare_gain.py`).
  We had held that this takes all pairs, and that a sample would let a cut list pass for whole. But rows come in random order, and no row has more to earn than the scoring reports.
  So Chernoff's bound drops a candidate that lags, and wrongly with a chance under exp(-45) for each piece of rows. On 100,000 rows in twelve topics, under a twentieth of the pairs were compared.
  Small jobs go through the same function, and so no longer count a barred row, or a candidate of a spent group.
- **Its cost.** A large list that k ended has its last task read the rows once or more. If no candidate gains enough, that task may take five minutes of a core.
- **Closed.** The bound alone still decided past 2^29 numbers or five minutes of a core. It is gone: [the flag needs a row that was seen](../half-or-refused.md#cut_short).
- **Test.** `tests/client/test_cut_short.py`.
- **A lead that did not show.** A plain `coverage` job with a least gain of 40 and k = 31 was thought to have a wrong `cut_short`. Its rows were not kept. We compared 1,155 random jobs of up to 12,000 rows with every row's exact gain.
  All 783 lists of k picks were marked rightly, and no list was marked without cause. In 27 shorter lists the least gain came first, though some other row would still have passed. They had at least 0.995 of greedy's value.

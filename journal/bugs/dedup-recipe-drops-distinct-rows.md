# A list that k cut short said nothing

- **Showed** as 1,500 of 2,000 distinct rows kept by the tutorial's recipe, with no warning.
- **Cause.** Nothing told a list that the least gain had ended from one that k had.
- **Fix.** The scoring sums what is left to earn in each list, or group, whose last pick still gained enough (`jobs/cut_short.py`). The recipe drops only rows that have a near pick.
- **Rejected.** "The list has k picks" is wrong both ways. A group is cut while the whole list is short (370 picks for k = 420), and a k that is just enough misses nothing.
  "Nine tenths of k" would warn of 20 clusters under k = 22. Results of earlier releases have only their length, so the first rule serves for them.
- **Limit.** Under `cosine` and `rbf` nearly always something is left to earn, so a k that is just enough warns too. The warning says "may".
  Since 0.6.0 a job of up to 8,192 points with no target sums every row's exact gain before it warns, as its last task holds them all (`test_a_k_that_is_just_enough_cuts_nothing_though_much_is_left`).
  That is at most 67 million pairs. A larger job would have to compare [all pairs](min-gain-list-short-of-greedy.md) in a further round, so it still says "may".
- **A second fault.** The first recipe split the CSV file with `awk -F,`. A model testing it with URLs for IDs found that a comma in the pick's ID made it compare text, so it dropped
  distinct rows again: 5 of the 10 that it listed. It now filters a Parquet file.
- **Test.** `tests/client/test_cut_short.py`, and the recipe itself in `test_tutorial.py`.

# A list of one pick for a least gain was not the best row

- **Found by** a model testing the [third fix of such lists](min-gain-list-short-of-greedy.md).
- **Showed** as 0.89 to 0.96 of greedy's value on six sets of 4,000 normal rows under `rbf`, with k = 100.
- **Cause.** The root picked anew for one pick more than would stay. Half of the best pair is not the best single row, and later steps only add to it.
- **Fix.** If it picked anew for up to eight and fewer stayed, it also tries just that many, and takes them if they have 1% more value. All six now have 1.00.
- **Test.** `test_a_list_of_one_pick_is_not_half_of_the_best_pair`.
- **Cost.** One more search for a few picks, and usually two more readings of the rows.

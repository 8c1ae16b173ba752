# Groups of middling size were only thinned for a least gain

- **Found by** a tester of jobs (a model).
- **Showed** as 0.82 of greedy's value, or an empty list though a row gained enough, for groups of over 1,024 rows with up to 64 picks.
- **Cause.** Such groups are searched together in one call, and were then left out of the loop that picks anew. That is right only for plain greedy, whose head is its own shorter list.
- **Fix.** Every group that one task holds whole ends in the same step (`by_group._of_whole`), unless its picks are plain greedy's on unrounded rows. That includes tiny groups of long vectors, which are rounded.
- **Test.** `test_a_group_with_few_picks_gets_the_one_row_between_its_topics` in `tests/tree/test_relisting.py`.
- **Cost.** With 100 groups of 2,000 rows, of which every one had to pick anew, a job went from 2.4 to 10.4 CPU s. Jobs without a least gain are as before.

# A list for a least gain fell short of greedy's

- **Found by** a model testing jobs. Its list by hash was also known to be 9% too long, and its test had been loosened to 12%.
- **Showed** as 0.64 to 0.87 of greedy's value when k was 4 to 30 times the list's length.
- **Cause.** The k picks are improved as a set, and the list was only ranked among them. The rows with the largest gains were often not there.
- **Fix.** If over a fifth of the picks would go, the root picks anew for the length that stays, and adds more until none gains enough
  (`tree/relisting.py`). That list is one more finalist, and wins if it is clearly better. Groups score one set only, so there the root decides. One
  task with all rows now has 0.99 to 1.05 of greedy.
- **Test.** `tests/tree/test_relisting.py`. The test of the length by hash is back at 7%. Two tests that wanted just the plain job's picks now also
  accept a list that is clearly better.
- **Cost.** Such a job on 200,000 rows with k = 3,000 takes 5 to 13 s, where the plain one takes 2.4 to 3.5. It scores one more finalist.
- **Second fix.** With mergers the root had only the offers for k picks, and rounded or sampled rows: 0.80 to 0.95 on normal rows, and 0.95 on a
  long tail. Now the leaves keep their rows. The root, or a large group's, draws its candidates and demand from those in pieces, and sums exact gains.
  The same jobs, on 8,000 to 30,000 rows, have 0.96 to 1.03. In `tests/client/test_curating.py`, "clearly better" is now judged for each group, as it is decided.
  A list also grew by only an eighth in each of eight turns once any pick had failed, and so stopped short. It now grows by half while most stay, for up to 16.
- **Its cost.** The leaves store every row once more. The root reads them until four picks in five are seen to stay, and up to 18 times more if they do not.
  [A large job's root reads only a part](coverage-root-scores-all-rows.md).
- **Tried.** Giving the root all the leaves' picks and their sample: by hash still 0.89, as rounded rows tip picks to either side of the least gain.
- **Third fix.** Where the best rows gain only a fifth more than the least, a sample cannot tell which they are. And where just one row gains enough, rounding and
  shortlists missed it, and the list was empty. So if a pick has nearly passed, and picks near the least hold over 4% of the value, the root sums each candidate's
  gain exactly, and adds those that pass, best first. It stops early if the rest promise under 2%. With room for a third or a fifteenth of 30,000 normal rows, three
  least gains had 0.59 to 0.87 of greedy's value. They now have 1.00 to 1.02, and lengths within 8%. `test_the_one_row_that_gains_enough_is_found` has the empty list.
- **Its cost.** Those jobs take twice the CPU time. On 200,000 normal rows of 256, with k = 2,000, the value rose from 2,093 to 3,178, and the CPU time from 93 to 129 s.
- **Tried.** Adding the rows that pass batch by batch: as much value or more, but lists up to 17% longer than greedy's.
- **Fourth fix.** Past 2^45 pairs times dimensions the root summed no exact gains at all. With that budget set to nothing, six jobs on 30,000 normal rows had 0.37 to 0.94 of greedy's
  value. But the mergers have already compared most near pairs, so the lucky rows are among their offers. The root now sums exact gains for its k picks, the offers by worth, and then
  its pool, as far as the budget goes and for at least 4 k. Five of the six then had 1.00 to 1.01. Four jobs on 150,000 rows had 0.98 to 1.00, with all of the offers.
  One of the six showed a second fault, at any size: the exact sums ran only if one of the *last* picks tried had nearly passed. It had 0.76, and now has 1.00.
- **Fifth fix.** We had put every shortfall among lucky rows down to size. **Wrong guess:** jobs that compared all pairs fell short too, as they only *added* to a list from a rough search, and a lucky row that
  is taken out of turn leaves two others just short. We ran five sets of 20,000 normal rows, with least gains that 5 to 200 rows pass, with one root and with mergers. The worst had 0.75 of greedy's value.
  A list of up to 64 picks is now also made by exact lazy greedy, among the at most 2,048 candidates that gain enough after its strong picks, and the better list is taken. 39 of those 40 jobs have 1.00 or more.
  The other has 0.94, and is greedy's own list: with ties broken at random, greedy ends at that value in 11 runs of 20. The jobs take 6% more CPU time.
  `test_a_list_of_the_luckiest_rows_is_worth_greedys` had 0.80 and 0.83.
- **Sixth fix.** `tests/tree/test_option_pairs.py` showed lists with 0.83 of greedy's value. Five of six picks stayed, which is over four fifths, so nothing was picked anew. But where gains are alike,
  a sixth of the picks is a sixth of the value. A list now counts as whole only if the least gain for each lost pick also comes to at most 4% of its value. Such jobs now pay for picking anew.
- **Seventh fix.** A tester (a model) saw small `coverage` jobs with 0.77, 0.89 and 0.92, and about 360 random jobs showed one more, with 0.82. In three of them the list had a few picks, well above the least gain.
  Those came from the rough search and were never tried again, and one row is a tenth of such a value. Where there are at most 2^28 pairs and 2^23 edges, the root now also lists them all, runs plain greedy
  in 16 orders of ties, and takes the best list (`tree/plain_list.py`, `tests/tree/test_plain_list.py`). That costs one more pass over those pairs. `test_relisting.py` turns it off, so that it still tests the search of large jobs.
  The job with 0.77 was no fault. It has 40 rows, and its list is exact greedy's: with ties broken at random, greedy ends at that value in 136 runs of 200.
- **Tried.** A race among all candidates, with half of the budget: each meets a few rows, and the best third goes on to three times as many. We ran three sets of 30,000 normal rows of 64 under `coverage`, with a least gain that about 30 rows pass.
  The table has the share of the value that all pairs give. The race helps only just past the limit, and does not reach 0.96 even there, so it was not kept.

  | Least gain | Budget, of all pairs | Today | With the race |
  |---|---|---|---|
  | 180 | 1/4 | 0.50 to 0.74 | 0.75 to 1.00 |
  | 180 | 1/32 | 0.37 to 0.50 | 0.38 to 0.61 |
  | 18 | 1/4 | 1.00 to 1.03 | 1.00 to 1.02 |
  | 18 | 1/32 | 0.97 to 1.02 | 0.92 to 0.98 |

- **What cannot be done.** Take a least gain equal to the largest gain of any row. Greedy's list is that one row, and any other list is empty. So any share of greedy's value, however small,
  needs the exact maximum over all rows. Under `coverage` with a least gain of 2, that decides whether any two of n vectors have a given cosine, and no method much
  faster than all pairs is known for long vectors. One would refute the strong exponential time hypothesis (Williams, 2005). All pairs of 2B rows of 64 take 22 years of a core.
- **So the limit is this.** Where no row stands out, and the least gain lets only the luckiest thousandth of the rows pass, a job that is too large for all pairs (over 740,000 rows of 64 numbers, or 210,000 of 768) finds only those that the mergers saw.
  The sixth job is of that kind: its best row gains 213 and the least is 190. It lists 19 picks for greedy's 21, or 0.88, if it may not compare all pairs (measured before the fifth fix).
- **Closed.** Planted hubs showed that the limit also struck rows that do stand out. A list is now [completed by a race, or refused](../half-or-refused.md).

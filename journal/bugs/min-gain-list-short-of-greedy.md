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
- **Open.** Only all pairs tell, and no round is left to share them out. So the root does this only up to 2^45 pairs times dimensions, where a pair that beats a row's
  nearest pick counts 64 times under `cosine` and `rbf`. Past that the list is as before. `test_relisting.py` has that as expected to fail.

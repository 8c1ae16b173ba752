# A kept sample left lone rows uncovered beside idle picks

- **Found by** a model testing jobs, from a limit that [kept-rows.md](../kept-rows.md) had only reasoned about. No release had it.
- **Showed** in a job scaled down to 20,000 rows: ten hubs with 400 spokes each, ten piles and 200 lone rows. With k = 300, 144 rows stayed uncovered while 224 picks gained nothing.
  That is 0.993 of greedy's value, but it breaks the promise that uncovered rows take idle places. With `--min-gain 1` the second scoring put them in.
- **Cause.** A leaf kept only a sample if more of its rows had no neighbour than k piles could explain. But spokes do not cover each other, and their hub is in another share. So they passed for lone rows, and k for too small.
- **Fix.** If rows have cosine t or more to one pick, their mean has a length of t or more, so their mean cosine to each other is at least t². A leaf now asks for a neighbour at t², and allows for half of the pairs having less.
- **Test.** `test_an_ample_k_covers_lone_rows_beside_rows_that_only_hubs_cover` in `tests/tree/test_one_task.py`. All nine cases failed before.
- **Cost.** At low thresholds the leaves keep all their rows again, as in 0.4.0. With k = 50,000 and shares of 200,000 rows, a sample needs 0.23 of the rows alone, where it needed 0.14:

  | share of the rows alone, before; after | near `auto` | 0.8 | 0.9 | 0.95 |
  |---|---|---|---|---|
  | corpus | 0.28; 0 | 0.90; 0.33 | 1; 0.93 | 1; 1 |
  | long tail | 0.31; 0.01 | 0.42; 0.02 | 0.96; 0.45 | 1; 0.97 |
  | even blobs | 0.26; 0 | 1; 0.32 | 1; 1 | 1; 1 |

- **Second fix.** The bound is on the pairs' mean, and that rule took it for their median. Spokes at the corners of a simplex have all their pairs just under t², and still passed for lone rows.
  A leaf now looks 1.5 times as far, in squared distance. By Markov's inequality a third of the pairs lie within that, whatever the shape. `test_spokes_at_the_very_threshold_do_not_pass_for_lone_rows` failed before.
  By arithmetic the job above now needs 0.33 of the rows alone, where it needed 0.23, so more jobs keep all their rows. We did not time that. With 1.25 times and a fifth, jobs with plenty of lone rows lost their sample.
- **What it still assumes.** The third is an average over a pick's rows, and the rule takes it for each.

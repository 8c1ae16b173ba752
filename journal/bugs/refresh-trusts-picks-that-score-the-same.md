# A refresh trusted any picks that scored as they had before

- **Found by** a model that wrote every row again, so that the earlier picks kept their mean score.
- **Showed** as 0.72 a row where the cold job had 0.997, with only half of the picks kept, and no word of either.
- **Causes.** The rule that 0.32 a row is safe holds for picks that are as good as a cluster's average member. Greedy's are, but another day's need not be.
  And the bound on swaps was only a price, which was raised six times and then given up. Where weak picks gain nothing, as among copies, the price is zero.
- **Fix.** Each partition also sends its first k/P rows, and the sample meets those too. The job runs cold if they beat the survivors, or add so much to them that some set may have twice the value.
  If eight times the price still lets over a tenth go, only the weakest of the leavers may. The bound is now exact from k = 20 on: 89 of 100 had stayed when ten were deleted.
- **Tests.** `tests/jobs/test_refresh.py`: `test_other_rows_on_which_the_picks_score_the_same_are_picked_anew` and `test_nine_in_ten_stay_even_if_the_weak_picks_gain_nothing`.
- **Cost.** k more vectors travel to one task, which covers 4,096 rows once more.
- **Not taken.** The root could tell from its swaps, and then start the cold job. That makes five rounds. The sample's own rows would cost nothing, but a new topic among them looks like a gain for every pick of a large k.
- **Later.** Picks that are no better than random rows still passed. [That is fixed too](refresh-accepts-picks-no-better-than-random.md).

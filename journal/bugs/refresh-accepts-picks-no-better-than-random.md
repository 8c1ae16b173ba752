# A refresh accepted picks that were no better than random rows

- **Found by** the model that mended [an earlier fault](refresh-trusts-picks-that-score-the-same.md) of the same check, and left this one open.
- **Showed** when an earlier result's picks were random rows that scored as that result said. The refresh kept nine in ten of them, with no warning.
- **Cause.** The check sent the job cold only if random rows were clearly *better* than the earlier picks. A tie passed.
- **Fix.** The earlier picks must now beat the random rows by two standard errors of the sample. A few picks can do that by luck, so up to 512 also meet greedy's picks from half of the sample, on the other half.
  The job runs cold if they are clearly worse than those, and have under half of their lead over random rows. Where under 64 sampled rows share all the loss, as when nearly all are covered, a tie still passes: the sample cannot tell, and little is left to gain.
- **Tests.** `tests/jobs/test_refresh.py`: `test_picks_that_are_no_better_than_random_rows_are_picked_anew`, for k from 8 to 2,000, and `test_good_picks_are_kept_at_any_k`.
- **Cost.** Plain greedy on 2,048 rows, in one task, for k up to 512. On data where greedy itself gains too little for 4,096 rows to show, every refresh now runs cold.
- **Still open.** Refreshes in a row drift by about 0.03 of the gain in a month, which this sample cannot see, and they miss clusters with under one row in each partition. Neither was tried again.

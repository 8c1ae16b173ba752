# At a threshold of 1, the search and the scoring disagreed on rows that point the same way

- **Found by** a tester (a model), once, as 0.445 of greedy's value with groups and weights.
- **Showed** for us as 0.55 to 0.98 on multiples of a few vectors, in 3 dimensions and float32, with or without groups. Exact multiples, float16 and 64 dimensions had 1.00.
- **Cause.** Such rows differ only by their rounding, which decides whether float64 gives their cosine as 1. The search scaled them in float32, and so rounded them again.
- **Fix.** Under so fine a threshold, codes keep their stored vectors, and plain greedy and the search for hubs measure each near pair as the scoring does. A small group with such pairs leaves the one call.
  Jobs that one task holds now have 0.95 to 1.00.
- **A failed fix.** The first form also measured the leaves' samples so. Those rows are already scaled, so even exact copies failed, and jobs with mergers fell to 0.03.
- **Second fix.** Jobs that went through such samples still had 0.42 to 0.95: by region, by hash and in a large group. Under these thresholds a sample now holds the vectors as stored.
  Every graph measures its near pairs, finalists are judged by the scoring's own cosines, and no race cuts the first shortlist. On ten sets of 300 and 3,000 rows, jobs with mergers now have 0.98 to 1.00.
- **Left.** With 3,000 rows, three picks and long-tailed weights, one task's search has had 0.88. It is the usual search and not plain greedy, and some of its steps still go by float32.
- **Test.** `test_a_threshold_of_one_is_searched_as_it_is_scored_among_rows_that_point_the_same_way` in `tests/jobs/test_extremes.py`, and the two tests after it.
- **Cost.** One exact cosine for each near pair, only at thresholds within 5e-13 of 1. We did not time it.

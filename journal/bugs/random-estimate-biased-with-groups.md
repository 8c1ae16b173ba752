# With groups or candidates, the random estimate was biased

- **Found by** a model testing jobs (`random-estimate-biased-with-groups`).
- **Showed** as an error of 3 to 5% of the weight, always to one side for a given size, such as 3,000 rows and k = 300.
- **Cause.** The probes and the rows for random subsets were in one order, and subsets were mostly runs of it. So the sizes decided how many probes were picks themselves.
- **Fix.** Each turn shuffles the rows for the subsets anew. On 28 pairs of 500 to 30,000 rows and k, the error is at most 0.7%, as a root mean square.
- **Test.** `tests/jobs/test_estimates.py`, `test_chance_decides_which_probes_are_random_picks_themselves`.
- **Cost.** Such jobs report another estimate than before. Their subsets are the same.

# Three lucky rows set the price of a hub

- **Found by** a model testing jobs (`lucky-trial-hides-hubs`).
- **Showed** as 0.48 of greedy for one seed in 24.
- **Cause.** What the picks earn was taken from 2,048 rows, however few of them were served.
- **Fix.** The trial grows until it holds the worth of 32 served rows, or is all rows.
- **Test.** `tests/tree/test_hidden_gains.py`, `test_a_few_lucky_trial_rows_do_not_set_what_picks_earn`.
- **Cost.** About 100 distances a row at most. The leaves' trials are unchanged.

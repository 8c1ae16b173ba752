# Given points hid hubs

- **Found by** a model going through the known bugs (`given-points-hide-hubs`).
- **Showed** as the picks adding 0.18 of what greedy's do, when one given row covered 2% of the rows.
- **Cause.** `Evidence` counted the given points' value toward half of greedy, and toward what a hub must gain.
- **Fix.** Both follow from what the picks add. What the given points score on the rows that are left only decides the effort: where that is high,
  hubs lie close to their rows, and the usual visits are kept.
- **Test.** `tests/tree/test_hidden_gains.py`, `test_what_given_points_earn_hides_no_hub`.
- **Cost.** Most jobs with given points now search for hubs. With 6M x 64, 5,000 given and k = 5,000, CPU time went from 65 s to 73, and the picks
  added 0.8% more. Leaves that are small beside k send every row.
  With 3M rows in 100 partitions, 25,000 given and k = 25,000, they did: 76 s became 97. `blobs-given` went from 13 s to 20.
- **Left out at first** were snapshots past 2^32 numbers and groups too large for one task, where the given points serve the rows well under `cosine`
  or `rbf`. Small loose stars gave 0.45 to 0.61 there, on 0.1M to 1.5M rows with that limit set to 0.
- **Second fix.** The limit on numbers is gone. A large group's leaves send a larger sample, and its root searches their other rows in pieces
  (`tree/unsent.py`), so it holds no more than before. The same six instances give 0.97 to 1.00 on both routes.
- **Its tests.** `test_hubs_among_served_rows`, `test_a_snapshot_of_any_size_is_searched_for_hubs_among_served_rows`.
- **Its cost.** On 1M to 1.5M rows, 2 to 3.2 times the CPU time for a plain job, and 1.3 to 1.7 times for a group, all of that in one task.
  A job past 2^32 numbers was not run. Its leaves will mostly send every row: see [second-batch-refused-at-size.md](second-batch-refused-at-size.md).

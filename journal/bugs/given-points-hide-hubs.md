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
- **Open.** Where the given points serve the rows well under `cosine` or `rbf`, leaves do not search past 2^32 numbers, nor in a group too large for one task.
  Searching there would send a group's task more than it can hold, and the mergers 16 times the usual picks; that size could not be run. With the
  limit set to 0, small loose stars gave 0.45. `test_hubs_among_served_rows` has that case as expected to fail.

# Given points hid hubs

- **Found by** a model going through the known bugs (`given-points-hide-hubs`).
- **Showed** as the picks adding 0.18 of what greedy's do, when one given row covered 2% of the rows.
- **Cause.** `Evidence` counted the given points' value toward half of greedy, and toward what a hub must gain.
- **Fix.** Both follow from what the picks add. What the given points score on the rows that are left only decides the effort: where that is high,
  hubs lie close to their rows, and the usual visits are kept.
- **Test.** `tests/tree/test_hidden_gains.py`, `test_what_given_points_earn_hides_no_hub`.
- **Cost.** Most jobs with given points now search for hubs. With 6M x 64, 5,000 given and k = 5,000, CPU time went from 65 s to 73, and the picks
  added 0.8% more. Leaves that are small beside k send every row.
- **Left.** Past 2^32 numbers, a `cosine` or `rbf` job whose rows the given points serve well does not search: the mergers could not take every row.

# With many rows to avoid, rows stayed uncovered beside idle picks

- **Found by** a model testing this release's changes to the search (`avoid-leaves-rows-uncovered`).
- **Showed** as 8 uncovered rows that pass `--avoid`, beside 284 picks that gained nothing.
- **Cause.** If checking every row is dear, a leaf let the root pick only those that it had happened to check. The rows that the search missed were not among them.
- **Tried.** A leaf also checked each row that no passed row covers. A barred row still stayed uncovered if only unchecked rows covered it. With
  groups, it stayed so if its nearest candidate was barred too.
- **Fix.** The leaves mark only the rows that are known to fail. The root fetches the rows to avoid if it has an idle pick and an uncovered row, and checks
  what it would add. If a row's nearest candidate fails, it checks the others that cover it.
- **Test.** `tests/tree/test_idle_picks.py`: `test_an_ample_k_covers_every_row_beside_many_to_avoid`, and
  `test_a_barred_row_is_covered_by_the_one_row_near_it_that_passes`, whose cases with a target and with groups failed. `tests/client/test_avoid.py` has it on a cluster.
- **Cost.** Such a root needs room for the rows to avoid. A large barred pile is checked row by row, in that one task.

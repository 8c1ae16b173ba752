# With many rows to avoid, rows stayed uncovered beside idle picks

- **Found by** a model testing this release's changes to the search (`avoid-leaves-rows-uncovered`).
- **Showed** as 8 uncovered rows that pass `--avoid`, beside 284 picks that gained nothing.
- **Cause.** If checking every row is dear, a leaf let the root pick only those that it had happened to check. The rows that the search missed were not among them.
- **Fix.** If k may be ample, a leaf also checks each row that no passed row covers. So every row that would pass has a candidate that covers it.
- **Test.** `tests/tree/test_idle_picks.py`, `test_an_ample_k_covers_every_row_beside_many_to_avoid`. Only its case with a target fails without the fix.
- **Cost.** Such a leaf compares its rows with its passed rows once, and checks those that are left.
- **Left.** A row that may not be picked stays uncovered if only unchecked rows cover it. Checking every row would mend that, at rows times rows to avoid.

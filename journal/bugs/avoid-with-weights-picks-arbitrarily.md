# Faint scores were invisible on every route but a target's

- **Found by** a tester of jobs (a model). Another had once seen a job with `--stratify`, weights and `--avoid` refused as scoring 0, which this would explain. That job was not kept, so we could not run it again.
- **Showed** as 0.009 of greedy's value under `rbf`, when `--avoid` barred all the rows with weight.
- **Cause.** A float32 loss shows no score under 6e-8. The other routes counted on a row with weight scoring 1 for itself, which a barred row does not.
- **Fix.** `target.faint_picks` now serves a target, a job or group that one task holds whole, and picking anew. Small groups with faint scores leave the one call for it.
  Leaves whose demand lies wholly in barred, far rows count it as heavy, so the job takes a target's route.
- **A second fault,** found by reading. The scale was that of the nearest row that mattered at all. So one very light row that scores 1 for itself hid faint scores that were together worth far more.
  There is now a search for each of up to four scales that matter, and exact gains choose among their picks.
- **Test.** `test_faint_scores_count_when_the_rows_with_weight_are_barred`, and the objective "faint", in `tests/tree/test_option_pairs.py`.
- **Cost.** Only jobs that earn under 1e-5 of their weight search again, up to four times. Other `rbf` jobs with barred rows try their picks on 8,192 rows.

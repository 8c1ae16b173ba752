# `auto` chose a threshold that no candidate reached (fixed)

- **Found by** the builder of outside sets for a target of one row, and then by a tester for 50 copies of one row, in 12 of 30 trials.
- **Showed** as "the picks score 0" under `--objective coverage --threshold auto`. Under `rbf`, 4 of 30 one-row targets scored below 0.05.
- **Cause.** One row gave no distance to measure, so the default was taken. Copies all had the same distance, and rounding it to three digits went below it half of the time.
- **Fix.** With a target, the distance is at least 1.01 times the least from any of its sampled rows to a sampled candidate. No golden subset changed.
- **Test.** `test_auto_reaches_a_target_that_is_one_point` in tests/client/test_outside_sets.py.
- **Cost.** One more cosine for each sampled row.

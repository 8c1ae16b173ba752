# `dedup` counted too few copies among the kept rows

- **Found by** a tester of jobs (a model), with rows like a video's frames.
- **Showed** as "0 ± 0" where all ten kept rows had a kept near copy.
- **Cause.** A row reported only its 32 nearest probes, and its own dropped copies filled those. Which rows are kept is known only in the last round, where no vectors are.
- **Fix.** A row that is near any probe now reports a bit for each of the 2,048 (`jobs/dedup/sightings.py`). That is at most 32 words, so no more travels than before.
  Rows in piles report too if the job may yet do without the piles, since they can then be kept.
- **Rejected.** A list of all pairs: 32,767 equal rows would send 67 million.
- **Test.** `test_a_kept_rows_own_copies_do_not_hide_another_kept_row` in `tests/jobs/test_dedup.py`.
- **Cost.** On 200,000 x 64, single runs on a busy box went from 1.4 to 2.0 CPU s at the threshold 0.95, and from 1.9 to 3.3 at 0.8.

# Rows stayed uncovered beside idle picks

- **Found by** a model testing jobs, and one going through the known bugs (`lone-rows-lost-in-mergers`, `dedup-leaves-rows-uncovered`,
  `lone-rows-lost-with-candidates`, `idle-picks-beside-lone-rows`).
- **Showed** as up to 85% of the lone rows uncovered while most picks gained nothing. With `--min-gain 1` the list ended early, and lost distinct
  items.
- **Cause.** Piles filled the samples of shortlists and targets. Nothing being left to gain on a sample was taken for all rows. Searches through cells
  missed a few rows more.
- **Fix.** Under a threshold a short shortlist goes on, on the rows that it leaves. On every route the root then reads all rows exactly, and gives the
  places of idle picks to uncovered rows (`tree/idle.py`).
- **Test.** `tests/tree/test_idle_picks.py`.
- **Cost.** Under `coverage` the leaves keep their rows for the root, which does up to one more exact scoring for each finalist, and more with more uncovered rows than it holds.
- **Tried** the shortlist alone: 12 of 3,000 lone rows stayed uncovered.
- **Tried** keeping the rows past 2^30 numbers only if k looked ample. With that limit at 0, a large group left 504 rows uncovered beside 352 idle picks, and a
  target 158 beside 258. So they are kept at any size, and the nodes hold one more copy of the rows, in memory or on disk, while such a job runs.
- **Second fix.** Uncovered rows that may not be picked must be compared with all candidates. That stopped after four passes of 2 k + 4,096 such rows, or ten
  seconds of a core, so very many that nothing covers hid those that a candidate does. Now it goes on until no pick is idle or each row has been sought.
  `test_every_row_that_may_not_be_picked_is_sought_however_large_the_job` shows it. No task decides by the snapshot's size any more.
- **Its cost.** With idle picks, one task does those rows times the candidates times the dimension: by the kernels' speed, 20 minutes of a core for a million
  of each at 384. That was not timed. `tests/tree/test_one_task.py` has it as expected to fail.

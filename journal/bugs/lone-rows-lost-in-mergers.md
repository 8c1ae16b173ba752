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
- **Open,** with a test that is expected to fail. Uncovered rows that may not be picked must be compared with all candidates. That
  stops after four passes of 2 k + 4,096 such rows, or ten seconds of a core if that is more.

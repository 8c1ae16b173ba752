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
- **Left.** Past 2^30 numbers the rows are kept only if k looks ample. Uncovered rows that may not be picked must be compared with all candidates. That
  stops after four passes of 2 k + 4,096 such rows, or ten seconds of a core if that is more.

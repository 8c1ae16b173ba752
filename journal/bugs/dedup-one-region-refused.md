# A dedup that 0.5.0 answered is refused on a small box (open)

- **Found by** a tester of the fixes to search (a model).
- **How it showed.** With `--memory 1G`, a dedup of 500,000 rows of 64 dimensions at 0.35 gets 413 after its probe. With 4G it is answered.
- **Cause.** To keep fewer rows, one region now takes all rows if its task needs at most 3 GB.
- **Why it is open.** The plan cannot ask the boxes, since the same request must give the same verdicts on any cluster. A lower limit for all clusters would bring back the surplus rows for the collections in between. No fix was built.
- **Test.** `tests/jobs/test_dedup_on_small_boxes.py`, an expected failure.

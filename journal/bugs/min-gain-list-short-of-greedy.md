# A list for a least gain fell short of greedy's

- **Found by** a model testing jobs. Its list by hash was also known to be 9% too long, and its test had been loosened to 12%.
- **Showed** as 0.64 to 0.87 of greedy's value when k was 4 to 30 times the list's length.
- **Cause.** The k picks are improved as a set, and the list was only ranked among them. The rows with the largest gains were often not there.
- **Fix.** If over a fifth of the picks would go, the root picks anew for the length that stays, and adds more until none gains enough
  (`tree/relisting.py`). That list is one more finalist, and wins if it is clearly better. Groups score one set only, so there the root decides. One
  task with all rows now has 0.99 to 1.05 of greedy.
- **Test.** `tests/tree/test_relisting.py`. The test of the length by hash is back at 7%. Two tests that wanted just the plain job's picks now also
  accept a list that is clearly better.
- **Cost.** Such a job on 200,000 rows with k = 3,000 takes 5 to 13 s, where the plain one takes 2.4 to 3.5. It scores one more finalist.
- **Tried.** Still open with mergers on rows without clusters: the root has only the offers for k picks, and by region only the judges. By hash 0.95
  (an expected failure); by region, on 200,000 normal rows, 12 picks where one task finds 51. A long tail had 0.97. Mergers could offer other rows,
  but then a job would not have the plain job's picks when none is weak.

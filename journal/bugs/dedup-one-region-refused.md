# A dedup that 0.5.0 answered was refused on a small box

- **Found by** a tester of the fixes to search (a model). It was never released.
- **How it showed.** With `--memory 1G`, a dedup of 500,000 rows of 64 dimensions at 0.35 got 413 after its probe. With 4G it was answered.
- **Cause.** To keep fewer rows, one task held all rows if that took at most 3 GB. Past that size the job went by regions, and kept up to 2.5 times too many.
- **Fix.** The rows are dealt into random blocks of 16 MB (`jobs/dedup/in_one.py`). The task that picks holds about 100 bytes a row, and reads the blocks again in each turn.
  It keeps as many as its box can spare memory for, which changes no verdict. Other tasks measure the offers, a block each. That job now runs with `--memory 600M`, with the same bits as in process.
  So memory no longer limits one region, and its limit on work went from 2^48 to 2^50 multiplications: 4.2M rows of 64 numbers, or 1.2M of 768.
- **Wrong guess.** That the plan had to choose between asking the boxes and a lower limit for all. Blocks were first cut in the order in which rows win ties, but then the first block would send nearly all picks to every other.
- **Tests.** `tests/jobs/test_dedup_on_small_boxes.py`, and the job "one region" in `test_bundles.py`.
- **Cost.** Three more stages. A box with little to spare fetches the rows often: 9 GB for that job's 130 MB. A job that is newly within the limit takes up to two hours of a core, on the cores of one box.
- **Left.** Past the limit on work, regions still keep too many. To come within 1.2 of greedy, [most pairs of copies must be found](../dedup.md#a-second-attempt-at-low-thresholds), and among unrelated rows that takes much of all pairs.

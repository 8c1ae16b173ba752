# A match against long IDs passed the box's memory

**Found by** a tester of limits and quotas (a model).

**How it showed.** 200,000 rows were matched against 20 whose IDs had 4,000 bytes, with `--top 10`. One node took 1,674 MiB under `--memory 512M`.

**Cause.** `nearest` repeats an ID in every row. It was made for all rows before the best were chosen, and the plan counted rows, not bytes.

**Fix.** The best rows are chosen first. `Inputs.repeat` adds up the lengths and sets that memory aside before it makes the column, also for `downsample`. Each task reports its bytes, by which the parts are cut and their memory is planned.

**Test.** tests/jobs/test_long_ids.py.

**Cost, and what is left.** An answer with long IDs has more parts, and one whose single partition does not fit a box is refused. The offers of `dedup`, the last stage of `downsample` and a job's assignments still plan for short IDs.

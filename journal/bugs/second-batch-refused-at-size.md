# A job with given points was refused from about 1,400M rows of 768

- **Found by** the model that caused it, with the second fix in [given-points-hide-hubs.md](given-points-hide-hubs.md). It was never released, and has no script.
- **Showed** as `TooLarge` after the trial, when 2B x 768 with 50,000 given points and k = 50,000 was planned from one real leaf.
- **Cause.** Leaves that cannot judge send every row, and those needed more than 8,192 mergers. Below that size a region was split among many mergers, which
  all offered the same best places.
- **Fix.** Where given points serve the rows, the job keeps its usual mergers. Each takes its picks from some leaves at a time, together with the last turn's
  offers. The sample is at most 16M rows, or 150 for each pick and given point: a trial in which a few picks earn nothing called for every row.
- **Test.** `tests/tree/test_turns.py`.
- **Tried** more mergers. On 100,000 rows, with 13 to a region and the root held to its usual pool, the picks had 0.92 of the gain over random ones. In turns they have 1.00.
- **Cost.** At 2B x 768 the plan's rough time for the mergers goes from 2,400 to 240,000 core seconds, beside 125,000 for the leaves, and every row travels once more.
  With a least gain all of that is in one task. The leaves hold one more copy of the rows, and with a least gain or `coverage` two. That size was planned, not run.

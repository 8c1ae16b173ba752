# `auto` extrapolated past its sample

- **Found by** a model testing jobs (`auto-overshoots-at-large-k`, `auto-refuses-target-job`).
- **Showed** as a threshold that covered nothing at k = 50,000, and one that no candidate reached for a small target.
- **Cause.** Past 8,000 picks, each doubling shrank the distance as the last two had. Those can hold the one fall from between topics to within them.
- **Fix.** Nothing is extrapolated. The sample has a random pick for each pick and given point, and four with groups, up to 640 MiB. Past that the
  number is that of fewer picks, which errs on the wide side. A row of a target has its own nearest candidate as often as it would be drawn.
- **Test.** `tests/client/test_auto_measures.py`. On 300,000 rows in thousands of topics, with and without groups, random picks cover 0.48 to 0.52;
  with a target 0.44 to 0.68, since the candidates are a sample too.
- **Cost.** The sample, and the memory of its task, grow with k from 8,192 on: 3.8 GB at k = 200,000 and 768 float32. So does the check of a default.
- **Tried.** Past the sample, the gentler of the last two doublings: still a guess. Taking out thousands of small piles pass by pass: what is left
  looks like lone rows, and the threshold merged distinct items.
- **Later** the sample was cut to 448 MiB: see [coverage-refused-for-memory](coverage-refused-for-memory.md).
- **Second fix.** Past that size, as for 149,000 picks of 768, the number was still that of fewer picks. Each share now sends its further random picks
  apart, and the last task compares the probes with them in pieces. `test_random_picks_that_one_task_has_no_room_for_count_too` shows it, in place of a
  test that wanted the wide number. It costs such a job one more stage.

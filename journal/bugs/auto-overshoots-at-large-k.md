# `auto` extrapolated past its sample

- **Found by** a model testing jobs (`auto-overshoots-at-large-k`, `auto-refuses-target-job`).
- **Showed** as a threshold that covered nothing at k = 50,000, and one that no candidate reached for a small target.
- **Cause.** Past 8,000 picks, each doubling shrank the distance as the last two had. Those can hold the one fall from between topics to within them.
- **Fix.** The sample has a random pick for each pick and given point, up to 256 MiB. Past that the gentler of the last two doublings counts. With a
  target, the distance is at least the median to a row's own nearest candidate.
- **Test.** `tests/client/test_auto_measures.py`.
- **Cost.** The sample, and the memory of its task, grow with k from 8,192 on. So does that of the check of a default.

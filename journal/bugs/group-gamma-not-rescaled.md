# A group's own extreme gamma was searched without rescaling

- **Found by** a tester (a model), by reading. We then reproduced it.
- **Showed** as 0.43 to 0.89 of greedy's value, for groups whose numbers were near 1e-25 or 1e22, with gammas to suit in `group_parameters`.
- **Cause.** Only the job's gamma decided whether to rescale, and by how much. No one power of two suits groups of very different scales.
- **Fix.** The sweep finds the range for each gamma. Groups never meet, and `--avoid` goes by cosines, so each may have its own power. They share one where that will do.
  Where they do not, the report's map and its worst rows compare the groups at their own scales.
- **Test.** `test_each_group_is_searched_at_the_scale_of_its_own_gamma` in `tests/jobs/test_extremes.py`.
- **Cost.** One more pass over the rows, for such jobs only.

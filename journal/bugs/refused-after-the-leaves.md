# A job could be refused for size after its leaves had run (partly open)

- **Found by** a model listing the promises (D4 in [promises-settled.md](../promises-settled.md)). It has no script.
- **Showed** as `TooLarge` for an accepted job under a high threshold. The leaves' time was lost, and nothing else.
- **Cause.** Only a leaf tells how many candidates can be dropped, and so how many mergers the job needs, or how large a group's task is.
- **Fix.** If a plain job could need too many mergers, one leaf runs first and stands for all. A job that passes gets as many mergers as it needs.
  A group's task that could not hold every row searches them in pieces, if a hub would have 12 rows in the sample that it can hold. Forced onto four planted
  instances of 1M rows, that gave 0.85 to 1.00 of the planted value.
- **Tests.** `tests/tree/test_sieve.py`: `test_a_job_is_not_refused_for_size_once_its_leaves_have_run`, and the one after it.
  `tests/tree/test_hidden_gains.py`: `test_a_group_whose_task_cannot_take_all_its_rows_is_searched_in_pieces`.
- **Cost.** One more leaf's time, from about 400M rows of 768 or 3,300M of 64. Such a group's search is all in one task. Neither was run at that size.
- **Second fix.** A job with a group that one task could not take whole, as past 1M rows of 768, now has such a trial too, at the cost of one leaf's time. If it passes, no other leaf doubts the sample,
  so none sends every row. `test_a_group_is_not_refused_for_size_once_its_leaves_have_run` had asked that no leaf run at all, which no plan can meet, since only the rows tell. It now asks for the refusal, after just one leaf.
- **Open.** A target whose picks reach too little for any such sample is still refused late. One leaf's candidates reach less of a target than all do, so a trial would refuse sound jobs.
  Nor can its result be scaled up by the number of leaves: one hub in any other leaf makes the job sound, and only that leaf's search shows it.
  A group within a leaf's noise of the limit may also still be refused late.
- **Small boxes.** With `--memory 400M`, a job of k = 100 on 1.8M rows of 256 in 96 partitions was refused after 30 s, which is the time of its leaves. Its frame needs 324 MiB and its leaves 177, both within the 360 that are allowed.
  The leaves then sent 70,111 picks and 196,704 sampled rows, so the plan chose one root, of 611 MiB. That is not certain at submission. The rows decide how many are sampled, and whether nine mergers take them in place of one root.
  A refusal by the leaves' budget would be a guess, and the plan may not look at the boxes to choose a smaller route. So this stays, and whatever is certain is already refused at submission.

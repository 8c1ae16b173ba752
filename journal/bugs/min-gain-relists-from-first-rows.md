# A large job's `--min-gain` list had 0.30 of greedy's value

- **Found by** a model testing the root's early stop (`min-gain-relists-from-first-rows`), before any release had it.
- **Showed** as 3 picks where greedy has 10, on 1.3M rows of 1,024 with clear clusters.
- **Cause.** The root read only the first rows to pick the list anew. They stand for all as a demand, but the best candidates may be among the rest.
- **Fix.** Candidates come from all rows. The first rows only judge them.
- **Test.** `test_candidates_come_from_all_rows_though_a_part_judges_them` in `tests/tree/test_relisting.py`.
- **Cost.** One task reads every row once, whenever a list is picked anew. That was not timed.

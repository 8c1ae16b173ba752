# The fault test's loader expected the old `--skip-known`

- **Found by** the fault test of racks and transfers, in one run.
- **Showed** as "it brought 11191 rows and passed over 4 files, not [(11520, 4)]".
- **Cause.** The test was wrong, and no fault had a part in it. A changed file of 730 rows had 329 IDs that later, known files have too. Those rows are now neither written nor counted.
  The model had learnt that for the rows that must win, but not for the count. A short run seldom gets to a turn that draws such a file.
- **The same kind.** The rule against repeated IDs now sees known files too. The loader left out `--as-given` whenever it was going to cancel and resume, since its new files then share no IDs. Such a run would mostly have been refused.
- **Fix.** The loader expects the exact count without those rows, and gives `--as-given` exactly when the folder repeats an ID. Its draws, seeds, limits and timing are unchanged.
- **Wrong guess.** A resumed run that lost parts was the first suspect. The history shows one attempt, with nothing resumed.
- **Test.** `tests/transfers/test_loader_model.py` holds the loader's expectations against the planner on 48 folders, with no cluster. The old expectations fail in 13 of its 16 cases.
- **Cost.** None.

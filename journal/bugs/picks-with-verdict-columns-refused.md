# Picks that showed earlier verdicts were refused as a list

- **Found by** a tester of files and annotations (a model).
- **Showed** as exit 2 from `--given picks.parquet`, with advice that would have dropped picks.
- **Cause.** The guard against a job's whole verdicts went by the columns' names alone.
- **Fix.** A table with `gain` and `represents` is one of picks, and each of its rows is meant.
- **Test.** `test_picks_may_show_their_earlier_verdicts` in `tests/readers/test_meant_ids.py`.
- **Cost.** None.

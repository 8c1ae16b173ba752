# One `--allow-unjudged` held for all later updates

- **Found by** a tester of updates and annotations (a model).
- **Showed** as 20 of 20 new leaks exported as clean, a week later.
- **Cause.** The update stored its own options as the annotation's.
- **Fix.** It keeps the setting of the job that saved the annotation.
- **Test.** `tests/cluster/test_changes.py`: `test_a_match_of_the_kept_rows_must_follow_their_update`.
- **Cost.** None. An annotation that 0.7.0 has already marked stays so. See [the design](../what-has-changed.md).

# A match is read though its update would judge every row

- **Found by** a tester of the rule for verdicts (a model).
- **Shows** as 20 leaks that pass `nearest is null` after the test set has gained 20 rows. With `--top 10` and five of those rows deleted, a read gives 5 rows, and 10 after an update. Release 0.7.0 does the same.
- **Cause.** `Change.for_update` looks at the set's digest and at `--top`, and `Change.for_reader` at neither.
- **Not fixed.** A reader does not name the set, which may be a file, or gone. Comparing it with the present would refuse every repeated job on old snapshots. For `--top`, the count would have to find entries of deleted rows, and it sees only live ones. The changelog had promised too much, and now says what is checked.
- **Test.** `tests/cluster/test_changes.py`: `test_a_match_that_an_update_would_judge_anew_is_refused`, which is expected to fail.

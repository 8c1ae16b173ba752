# A rerun made the first run of an import fail

- **Found by** the developer of [the order of imports](overlapping-runs-lose-corrections.md) (a model), as a suspicion, which a test then showed.
- **Showed** as "has no unfinished import", if another import began, and the command was run again, before the first run's first part had landed.
- **Cause.** The rerun took the empty import for a stopped one, and abandoned it to get a later number. The first run could not tell that from a user's wish.
- **Fix.** The coordinator ends such an import itself, only if it is still empty, and notes in the same commit that it gave way. Every run on it then begins again.
  A run keeps what it saw when it was started, so if the other has finished by then it writes nothing, and undoes no delete.
- **Tests.** `tests/transfers/test_overlapping_runs.py`: `test_a_run_follows_its_rerun_which_had_to_begin_again` and the two after it.
- **Cost.** One small record under `import-ends/`.

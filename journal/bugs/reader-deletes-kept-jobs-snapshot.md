# A reader deletes the snapshot of another team's kept job

- **Found by** a tester of the fixes to quotas (a model).
- **Shows** as a kept job that cannot be run again. It was never in a release.
- **Cause.** `let_go`, which lets a reader stop paying for a snapshot, did not look at pins.
- **Fix.** The last taker is refused while there is one, in the same transaction. `test_a_reader_cannot_let_go_of_the_snapshot_of_a_kept_job` shows it. That reader goes on paying meanwhile.

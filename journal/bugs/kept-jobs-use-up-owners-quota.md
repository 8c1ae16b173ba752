# A reader's kept jobs used up the owner's quota

**Found by** a tester of limits and quotas (a model).

**How it showed.** A reader kept one job on each day's named snapshot. On the tenth day the owner paid 81 MiB for 11 MiB of rows, and could neither write nor delete the snapshots.

**Cause.** A named snapshot counted against the owner until it was deleted, and a kept job prevents just that.

**Fix.** While a job is kept, its team pays for the snapshot and the old rows that only it holds, unless the owner keeps one too. Marking the snapshot when its deletion is refused was rejected: a refusal should change nothing.

**Test.** `test_old_rows_that_a_kept_job_pins_count_against_its_team` in tests/operations/test_who_pays.py.

**Cost, and what is left.** A team that keeps jobs on others' snapshots pays more than before. Its bytes still lessen the free room, from which every quota follows.

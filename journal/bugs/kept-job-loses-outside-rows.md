# Keeping a job took away its columns and assignments

- **Found by** the builder of outside sets, who noted it as a limit.
- **Showed** as a refusal of `jobs result --columns`, `--assignments` and a report's pictures, right after `jobs keep`, if the job had `--represent-from` or `--given-from`.
- **Cause.** `keep` deleted the outside rows, since the purge's search of uploaded rows skipped kept jobs.
- **Fix.** They stay. That search now reads a kept job's pieces, and deletes them all if one has a purged row. So does the step that makes a job unrepeatable. The picks stay in both cases.
- **Test.** `test_the_command_line_with_files_and_what_a_finished_job_gives` and `test_a_purge_of_an_outside_row_reaches_the_job` in tests/cluster/test_outside_sets.py.
- **Cost.** The rows count against the team's quota while the job is kept.
- **Left.** Backups leave the pieces out, because a purge finds a backup's files only under the collection that it purges or that a job read. That was [fixed later](restore-strips-kept-job.md).

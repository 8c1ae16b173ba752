# An export reads half-saved verdicts

- **Found by** a tester of the fixes to annotations (a model).
- **Shows** under `--with` and `--partial`, as rows that the filter should exclude.
- **Cause.** The client names the snapshots first, and only a bare name was checked.
- **Fix.** `--with` refuses a half-saved annotation however it is named, for one more read of etcd. `test_a_job_that_is_cancelled_late_keeps_no_name` shows it.
- **Later.** Such an annotation still took a named snapshot: see [half-saved-takes-changes.md](half-saved-takes-changes.md).

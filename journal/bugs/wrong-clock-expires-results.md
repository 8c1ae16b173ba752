# One coordinator with a wrong date had results deleted at once

- **Found by** a model testing storage (`wrong-clock-expires-results`).
- **Showed** as "there is no job" seconds after the job had ended.
- **Cause.** Expiry compared the steward's date with the accepting coordinator's.
- **Fix.** The steward notes etcd's revision against the cluster's clock, 200 times in a `--job-ttl`, and a job goes once its record's revision is
  that old. So the jobs of 0.3.0 need no new field. An adopted job's `--timeout` counts no more time than the cluster's clock has.
- **Test.** `tests/data/test_wrong_dates.py`.
- **Cost.** Jobs from before the upgrade stay for one more `--job-ttl`, and time in which the cluster is down does not count.
- **Tried.** Nothing that failed.

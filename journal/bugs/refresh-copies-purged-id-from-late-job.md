# A refresh could copy a purged ID from a job that began after the purge

- **Found by** a model that read the refresh beside the purge's steps.
- **Showed** as an accepted refresh of a job that had picked a purged row. No purge searches the list of so late a job, so the ID stayed there.
- **Cause.** A refresh waited only for purges that began after the earlier job. But until the steward has retired a snapshot, a new job can run on it.
- **Fix.** It waits for every purge that is still erasing, unless the earlier job and its snapshot are both later.
- **Test.** `tests/cluster/test_refresh.py`, `test_nor_from_a_job_that_began_before_the_purge_could_retire_its_snapshot`.
- **Cost.** A refresh of a new job on an old snapshot waits too, even if that snapshot has none of the rows.

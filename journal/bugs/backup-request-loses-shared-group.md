# A purge took the groups from another job's request in a backup

- **Found by** the author of an earlier fix (a model), which caused it.
- **Showed** after a restore, as a kept job with no `group_parameters`. Only the backup had it, and it shared a group's name with a job that a purge changed.
- **Cause.** A backup's list of files did not say whose a request is, so the purge went by the names in it.
- **Fix.** The list's label pairs each such request with its result. If the result stays as it is, so does the request.
- **Test.** `test_a_backups_request_keeps_a_name_that_another_job_loses` in tests/data/test_purge_lineage.py.
- **Cost.** Two files' names in the label for each such job. A backup by 0.5.0 has no pairs, so the names still decide for its requests of over 768 bytes, which alone lie in files.

# A job's request kept the name of a purged group (partly open)

- **Found by** a tester who compared answers with an oracle (a model).
- **Showed** in `jobs list`, for a job that was given the `group_parameters` which `auto` had chosen.
- **Cause.** A short request lay in the job's record, which a purge only marks as erased.
- **Fix.** A request that names groups always lies in a file, which goes with the result. A record of 0.5.0 loses them when its result is erased.
- **Test.** `test_a_request_loses_the_names_of_its_groups` in `tests/data/test_purge_lineage.py`.
- **Cost.** One more small file for such a job.
- **Still open.** A kept job whose result stays also keeps that file, in the backups too. A purge would have to write it again without the names.
  And the reply to a submission has the whole request, and is recorded in etcd for its repeats. Neither has been tried, and the test's other two cases are expected to fail.

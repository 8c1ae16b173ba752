# Nothing recorded `--given-where`

- **Found by** a tester of the interfaces (a model).
- **Showed** as a result, a job and a report with only the digest of a list that had never been a file. A kept job could not be run again from them.
- **Cause.** The filter becomes a list of IDs before the request is recorded.
- **Fix.** Jobs and results have `given_where`. A long one lies in a file, as a long request does. An answer that comes from an earlier job gets the later job's filter.
- **Considered.** A field of the request. Release 0.5.0 refuses unknown ones, and equal lists would no longer share a result.
- **Test.** `test_a_job_records_the_filter_of_its_given_rows`.
- **Cost.** One more field, which earlier releases pass over. Their jobs have none.

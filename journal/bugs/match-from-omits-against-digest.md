# A match in process did not record what it looked for

- **Found by** a tester (a model).
- **Showed** as the same `match --from --json` for two different test sets.
- **Cause.** Only the coordinator set `against_digest`.
- **Fix.** A match in process takes the digest as a cluster does, with one function for the last step.
- **Test.** `tests/client/test_what_results_record.py`, `test_a_match_in_process_has_the_digest_that_a_cluster_gives`.
- **Cost.** One pass over the rows to match against, and a passing copy if they are in several chunks.
- **Left.** A cluster's digest depends on how the rows were cut into pieces, so the two agree only for rows that are sent as one piece.

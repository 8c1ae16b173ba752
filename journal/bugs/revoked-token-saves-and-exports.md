# A revoked token's job saved an annotation, and its export wrote the rows out

- **Found by** a tester (a model).
- **Showed.** After `token revoke` had returned, 20,000 entries were saved and 256 files exported.
- **Cause.** As in [revoked-token-transfer-writes.md](revoked-token-transfer-writes.md), which also has the export's fix. A job recorded only its team.
- **Fix.** A running job's record has its token's digest. The commits that create the annotation, store each part and end the job compare the token.
  The driver also looks twice a second, so that the job stops using the nodes. It ends as `cancelled`, since a 401 would tell a teammate who asks for the result that their own token is bad.
- **Test.** `test_a_job_saves_nothing_after_its_token_is_revoked` takes the token before each of the three commits, and `test_work_that_waits_ends_with_its_token` covers the look. Both are in `tests/transfers/test_lost_rights.py`.
- **Cost.** One more read of the catalog at the end of a team's job, which was not timed. Replacing a token now cancels its running jobs, also those that save nothing.

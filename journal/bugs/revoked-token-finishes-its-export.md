# A revoked token finished its export

- **Found by** a tester of access (a model).
- **Showed** as 103 MB that were sent 10 s after `token revoke` had returned.
- **Cause.** The token was checked only before the reply began.
- **Fix.** The router leaves its check with the request. Every stream makes it before each slice, and every other read before it answers, so a long wait is covered too. Jobs and transfers now end when their token expires, as they do when it is revoked.
- **Test.** `test_a_download_ends_with_its_token` and `test_a_wait_tells_an_expired_token_nothing_and_its_job_ends` in `tests/transfers/test_later_steps.py`.
- **Cost.** One hash for each slice. Work that outlasts its token is cancelled, where it used to go on.

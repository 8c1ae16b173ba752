# A revoked token's write took effect after `revoke` had returned

- **Found by** reading the list of known bugs, and shown by a model testing under faults (`revoked-token-write-lands`).
- **Showed** as a delete whose body came 5 s after the revoke, and removed 9 of 10 rows.
- **Cause.** The token was checked once, before the body.
- **Fix.** Every write of a request's task compares the token's record, inside `Etcd.txn`. The token is also checked again after the body, for
  requests that only read.
- **Test.** `tests/operations/test_revoking.py`.
- **Cost.** A compare in each write. A request of several steps stops between them, as if its coordinator had died, so a 401 does not prove that
  nothing was done before the revoke.
- **Tried.** Nothing that failed.

# Work that 0.5.0 accepted went on after its token was revoked

- **Found by** the author of [revoked-token-saves-and-exports.md](revoked-token-saves-and-exports.md) (a model), as what that fix left open.
- **Cause.** Release 0.5.0 records only the team of a job or transfer, and its drivers compare no token.
- **Fix.** The revocation itself cancels the team's running work that has no token on record, if the token's role could have started it. Until the upgrade is finished it also cancels the token's own work, which an old coordinator may be driving.
- **Test.** `test_a_revocation_cancels_the_teams_work_that_has_no_token_on_record`. It was not run beside a real coordinator of 0.5.0.
- **Cost.** A teammate's work from before the upgrade is cancelled too, since nothing tells it apart. Running it again resumes a transfer.
- **Left.** A revocation that a coordinator of 0.5.0 serves cancels nothing. Work of the team `admin` is spared, since that of the cluster's secret has no token either.
  `test_so_does_any_revocation_during_an_upgrade` is expected to fail for both.
- **Closed** in 0.7.0, beside which 0.5.0 does not run. A coordinator cancels all such work before it serves, whatever its team.
  `test_work_that_a_release_before_the_last_left_running_is_cancelled` replaces both tests.

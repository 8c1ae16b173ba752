# Revoking an old token stops an export that a new one has taken up

- **Found by** a tester of the fixes to access (a model).
- **Shows** as `Unauthorized`.
- **Cause.** The rerun joins the first transfer, which keeps its token.
- **Fix.** The rerun leaves its token's digest under `also-asked/`, and a driver whose first token is revoked goes on under that one. It joins only while some token of the work is valid, which its transaction compares.
  Otherwise the driver may be ending it already, so the rerun cancels it and starts its own. A job that is submitted again under its ID had the same fault, and joins in the same way.
- **Test.** `test_an_export_that_is_run_again_outlasts_the_first_token` and `test_a_job_that_is_submitted_again_outlasts_the_first_token`, in tests/transfers/test_lost_rights.py.
- **Not chosen.** Replacing the token would only move the fault: revoking the second would then stop the first caller's export.
- **Cost.** One small record for each further token, for 30 days.

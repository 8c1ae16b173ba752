# Revoking an old token stops an export that a new one has taken up

- **Found by** a tester of the fixes to access (a model).
- **Shows** as `Unauthorized`.
- **Cause.** The rerun joins the first transfer, which keeps its token.
- **Open.** No fix has been tried, and there is no test yet.

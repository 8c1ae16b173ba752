# An import by the nodes went on writing after its token was revoked

- **Found by** a tester (a model).
- **Showed.** `token revoke` returned while an import waited for a slow server. The import then replaced all 1,000 rows.
- **Cause.** A request's commits compare its token. A transfer recorded only its team, and its commits compared only its own record.
- **Fix.** The stored request has the token's digest. At the start of each attempt the driver notes three records: that the transfer runs, its token, and the team's mark of revocations.
  Every commit compares all three, and so does an export before each order to a node. A failed compare only ends the attempt. The next one reads everything again, and either names the lost right or goes on.
  So the loss of a location that the transfer does not need costs it one attempt, and there is no second place that decides who may do what.
- **Test.** `tests/transfers/test_lost_rights.py`. Its drivers never poll, and the right is taken just before a commit, so only the compare can pass it.
- **Cost.** Two more compares in each commit. A transfer that 0.5.0 accepted has no token on record, and a coordinator of 0.5.0 does not compare one.
- **A detail.** Permits used to be compared by value. The mark's value never changes, and 0.5.0 must still decode it, so all permits are now compared by revision.
- **Not chosen.** Having `revoke` find the token's work and cancel it. That takes many commits, and a crash between them leaves work running.

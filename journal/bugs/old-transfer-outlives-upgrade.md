# A transfer of 0.5.0 could outlive the upgrade that should cancel it

- **Found by** a reader of `cancel_old_work` who had not written it (a model), before any release had it.
- **Cause.** It passed over `Unavailable`, in the belief that cancelling needs the nodes. It needs only etcd. So after a short outage of etcd the gate opened, and the transfer ran on with no token that a revocation could stop.
- **Fix.** The error goes to the loop that calls it, which tries again and now logs why it waits.
- **Test.** `test_work_that_a_release_before_the_last_left_running_is_cancelled` in tests/transfers/test_lost_rights.py.

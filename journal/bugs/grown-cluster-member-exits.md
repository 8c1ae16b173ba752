# An etcd member that had started before its spare ended when it lost its seat

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** A local cluster grew from three nodes to four, which adds a spare. A member was paused until the spare had its seat. It then exited, and `status` stayed unhealthy.
- **Cause.** A keeper with no seat and only three `--members` took itself for a misconfigured newcomer.
- **Fix.** One that has run etcd since it started is no newcomer, and stands by.
- **Test.** `test_a_member_that_started_before_there_was_a_spare_becomes_one`.
- **Cost.** None. Such members still name no deputies until they are restarted with the new list, as the manual asks.

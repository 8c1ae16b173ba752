# After two of etcd's members have moved, the third cannot rejoin with an empty disk

This bug is open.

- **Found by** a tester of the operator's tools (a model).
- **Shows** when two members are moved in turn with `--replaces`, as the manual says, and the third then loses its disk. It waits for ever for the two old hosts. etcd stays at two votes, so the next fault stops the cluster. Nothing is lost.
- **Cause.** A keeper with no roster on its disk knows only its `--members`, and the seated members never call on it with theirs. `status` notes a coordinator's stale `--etcd`, but not a member's stale `--members`.
- **Way round.** Start that member with the present hosts in `--members`.
- **Why it is not fixed.** The members would have to offer their roster to an empty keeper, and it would have to tell theirs from another cluster's. That changes the rules of admission, and there was no time to check it.
- **Test.** `test_a_member_with_an_empty_disk_rejoins_after_both_others_have_moved` in `tests/operations/test_etcd_absent_hosts.py`, which is expected to fail.

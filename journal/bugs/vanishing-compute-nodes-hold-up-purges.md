# A purge never ended while compute-only nodes kept vanishing

- **Found by** a tester of machines that come and go, by reading, and then in the simulator.
- **Showed** as a purge that stayed `waiting`, for another node each time, while one compute-only node fell silent every 20 s. The manual promises about a minute.
- **Cause.** Each round asked all the members anew, and the purge ended only in a round in which all answered. A silent one stays a member for a minute, so with more than one loss a minute there is no such round.
- **Fix.** A purge remembers which nodes it has yet to clear, by name and by the revision at which they joined. A node that was cleared, or joined later, cannot fetch the old files. The list starts again if those files come back within reach.
- **Test.** `test_compute_nodes_that_keep_vanishing_do_not_hold_up_a_purge`.
- **Cost.** Less than before: a purge that waits for a dead disk no longer calls every compute-only node in every round.
- **A wrong guess.** I expected a coordinator that is cut off from etcd to tell a forgotten node from memory that it is still a member, so that it would keep its rows. It refuses all such calls after 10 s. The test for that stays.

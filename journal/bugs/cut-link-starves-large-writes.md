# A cut between two coordinators starved large writes

- **Found by** a tester of the write path (a model). It came with [the arbiter](given-up-write-lands-within-a-grace.md), and was never released.
- **Showed** as 412 for 60 s, and then `Unavailable`, for an insert of 15 MB at 100 Mbit/s. Four others wrote single rows, with no ID in common.
- **Cause.** The two took the term from each other for each small write. A new term forgets all turns, and counts every ID as written.
- **Fix.** A coordinator that cannot reach the arbiter asks a third to take its place. One that reaches no other takes a collection's term at most once in 15 s, and answers 503 in between, so clients turn to the others.
- **Tests.** `test_a_slow_write_lands_while_two_coordinators_are_cut_off_from_each_other` and `test_a_coordinator_that_reaches_no_other_seldom_ends_their_term`, in tests/data/test_overtaking.py. The tester's inserts now take 2 to 5 s.
- **Dropped on paper.** Relaying each commit through the third would make two coordinators wait for a dead arbiter, one after the other. A least length for every term would make a lone client wait at each write.
- **Cost.** A client that knows only a coordinator which is cut off from all others can wait 15 s for a write, while they write too.
- **Still open.** While such a coordinator keeps getting writes, the term changes every 15 s. An upload that takes longer may not land until the cut ends, if others write to its collection all the while.
- **Closed** in 0.7.0. The term's record is put under its leader's lease, and a coordinator that reaches no other refuses writes while that record is there. The 15 s are gone.
  That rule alone would have cost two things where only two coordinators run. A killed leader would stop writes until its lease ended, so a refused connection counts as its end, once for each lease, since a firewall may refuse too.
  And a leader that reaches nothing but etcd would stop them for good, so each leader pings a node of another machine every 2 s, and resigns if none answers.
  A client that knows only the cut-off coordinator now cannot write to that collection until the cut ends.
- **The tests were replaced.** The expected failure asked that a slow write land through the cut-off coordinator, which now refuses it by design. `test_so_it_does_if_they_reach_no_third` has it land through the leader while the other keeps trying.
  `test_a_coordinator_that_reaches_no_other_waits_for_the_leader_to_fail` takes the place of the test of the 15 s.

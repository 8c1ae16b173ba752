# A node that a person had removed joined again by itself

- **Found by** a tester of machines that come and go, before the release.
- **Showed** after `nodes drain` and `nodes remove`, if the coordinators were away for the next minute, and for a paused node that woke after its removal. The node came back as a full member, and took new copies.
  The manual's next step is to wipe it. With three machines retired together, that could lose acknowledged rows. In 0.6.0 such a node stayed out until it was started again.
- **Cause.** A node that had been out of touch for 50 s was let in, since a restore forgets which nodes the cluster has removed by itself. Only timing kept a retired node out.
- **Fix.** A person's removal is recorded in the same transaction, for a week or until the node is started again.
- **Test.** `test_one_that_a_person_has_removed_stays_out_when_it_wakes`, and `test_a_drained_one_stays_out_though_the_coordinators_stop_after_its_removal`.
- **Cost.** Such a node keeps its purged rows until it is wiped or started, as in 0.6.0. A restore forgets the record, so a node that is silent from its removal until after a restore still joins.

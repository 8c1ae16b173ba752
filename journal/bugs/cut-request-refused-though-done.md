# The repeat of a cut request was refused for its own work

**Found by** a tester (a model), while the promises were being listed.

**How it showed.** Of 60 repeats each, 11 drains got 412 and 14 revocations of a location 404, though they had been carried out.

**Cause.** The answer was recorded in a later transaction than the change, and the handler was cancelled in between.

**Fix.** A change whose repeat cannot recognize its own work puts its answer into its last transaction (`Call.concluding`), and that answer outranks whatever a later copy finds. For every route, a copy that is refused after an earlier one has written now takes those writes for its own, and tries again.

**Test.** `test_the_repeat_of_a_cut_drain_gets_its_answer` and `test_the_repeat_of_a_cut_drop_gets_its_answer`.

**Dropped on paper.** Shielding the handler from cancellation does nothing if the coordinator dies. Writing the final answer at once would let a repeat skip the steps after the commit, such as publishing the roll.

**Left.** Drains, undrains, removals and drops conclude in this way. The other routes rely on their repeats, so one may still be refused if
somebody else has changed the same thing in between.

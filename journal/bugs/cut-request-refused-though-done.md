# The repeat of a cut request was refused for its own work

**Found by** a tester (a model), while the promises were being listed.

**How it showed.** Of 60 repeats each, 11 drains got 412 and 14 revocations of a location 404, though they had been carried out.

**Cause.** The answer was recorded in a later transaction than the change, and the handler was cancelled in between.

**Fix.** A change whose repeat cannot recognize its own work puts its answer into its last transaction (`Call.concluding`), and that answer outranks whatever a later copy finds. For every route, a copy that is refused after an earlier one has written now takes those writes for its own, and tries again.

**Test.** `test_the_repeat_of_a_cut_drain_gets_its_answer` and `test_the_repeat_of_a_cut_drop_gets_its_answer`.

**Dropped on paper.** Shielding the handler from cancellation does nothing if the coordinator dies. Writing the final answer at once would let a repeat skip the steps after the commit, such as publishing the roll.

## The other routes

At first only drains, undrains, removals and drops concluded in this way. The others relied on their repeats, which went wrong once somebody else had changed the same thing.
The repeat of a create got 412 after a drop, and that of `locations allow` after a revocation, so the client asked anew and did it twice. A submit with no job ID, or a new token with no `request_id`,
was carried out twice under one `Medoid-Request` with no rival at all. Both now take their ID from that header.

Passing the answer down through every service would have touched a dozen signatures. A route instead names the record whose change carries it out (`Call.concludes_on`), and the request's fence adds the answer
to whichever transaction writes that record. Imports and locations, whose answers are not in one record, are handed `Call.concluding`.
`test_the_repeat_of_a_cut_change_gets_its_answer_after_it_was_undone` shows each.

`accept-loss` takes many commits. The repeat of a cut one called its own report an earlier one and, for a dropped collection, reported only what was still to go. Now that report too grows in a record, and the last commit has the answer.
`test_the_repeat_of_a_cut_acceptance_reports_all_that_went` shows both.

**Left.** Backups and restores keep their own receipts.
An answer of over 256 KiB, a job whose request lies in a file, and the first snapshot of a very wide schema may be recorded afterwards, as before.

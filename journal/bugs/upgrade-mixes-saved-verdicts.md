# A job that was saving during an upgrade mixed two algorithms' verdicts

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** The coordinators of 0.5.0 stopped while a `dedup --save-as` stored its answer, and this release started. The job ended as done, with dropped rows whose representatives were dropped too. The annotation of a `select` kept 11 of its result's 50 picks.
- **Cause.** A driver trusts what an earlier driver of the job has stored, since both compute the same answer. Adopting a job of another algorithm changed only the digest of its tasks' outputs. Its parts, its picks and its annotation's import stayed.
- **Fix.** The first driver of this release records the new algorithm, and deletes the parts and picks, in one commit. An adopted job's import has another fingerprint, so the rule that replaces what a failed job has left replaces its half-saved annotation too.
- **Not chosen.** Moving the job's time of submission would also have fenced a driver of 0.5.0. But that time names the folder of all the job's files, and a match may have more pieces than one commit can move.
- **Test.** `test_an_adopted_job_keeps_nothing_that_the_last_release_had_stored`. The tester's script holds for both kinds of job, with the real 0.5.0.
- **Cost.** One read and one commit for each adopted job.
- **What is left, by reading.** 0.5.0 has the same fault. If in a rolling upgrade a new coordinator fails while it stores an answer, and one of 0.5.0 takes the job over, that one keeps the new parts. It compares nothing that this release could change to stop it, short of records that would also stop its lists and its steward. This has not been shown on the real programs. `test_a_job_keeps_nothing_from_a_while_in_which_the_last_release_drove_it` sets the records that it would leave, and is expected to fail.
- **Weighed against the code of 0.5.0, and not built.** Starting over at every change of driver would pass that test. But a job that 0.5.0 itself finishes would still be mixed, and every failover would store all parts again. Other names for this release's parts would hide them from that driver, but also from the coordinators of 0.5.0 that serve the finished answer.
- **Closed in 0.7.0.** 0.5.0 no longer runs beside this release. Deleting the other version's parts was not enough in any case: its driver may only be paused, and store a part or end the job afterwards. So a job that stores verdicts is now refused when another algorithm adopts it, which ends it for both drivers, and each of our commits compares the job's record, which 0.6.0 rewrites when it adopts one. That removed `start_over` and the second fingerprint of an adopted job's import.

# Compute-only nodes behind a firewall delayed every job

- **Found by** the author of compute-only nodes.
- **Showed** as 9 to 13 s more for each job, if those nodes reached the coordinators but not the storage nodes.
- **Cause.** A coordinator judged a node only by its own calls, and what a job had learnt ended with the job.
- **Fix.** When a task fails or loses a race, and a compute-only node was its reader or its source, the coordinator has the reader ping the sources. While those answer only the coordinator, jobs treat the compute-only machine as ailing. It asks again every 5 s.
- **Other options.** Resting a node after any failure would also rest all of them when one storage node restarts.
- **Test.** `test_they_are_passed_over_for_as_long_as_they_cannot_reach_the_holders`.
- **Cost.** Each coordinator's first job is still delayed.

# Tasks' outputs outlived a purge by up to an hour

- **Found by** the author of compute-only nodes. Release 0.6.0 has it too.
- **Showed** as a purge that was `done` while a node still had a job's outputs, with the purged vectors, in memory or in unnamed files. No call could read them, but the manual did not list them as out of reach.
- **Cause.** The end of a job is one message with no answer. A node that misses it keeps the outputs for an hour.
- **Fix.** A purge's last step asks each node for which jobs it keeps something, then reads which jobs and queries run, and releases the others. A node that was away is asked when it is back.
- **Other options.** Dropping all outputs would let a stream of purges starve a long job. A short lease would cost every job messages to every node that it has used.
- **Test.** `test_a_purge_drops_the_outputs_of_jobs_that_have_ended`, and `test_a_purge_spares_the_outputs_of_a_job_that_runs`.
- **Cost.** One call to each node for each round in which purges end. A purge does not wait for a storage node that has shown clean files and falls silent just before this step, since that could take an hour.

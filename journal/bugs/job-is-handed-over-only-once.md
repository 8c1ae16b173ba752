# A job that had lived through an outage was refused when its coordinator was later cut off

- **Found by** a model testing the core under faults (`job-is-handed-over-only-once`).
- **Showed** as a refusal after 125 s, while two other coordinators were well.
- **Cause.** Each coordinator offered a job to the others once in the job's life, so that one that can run nowhere does not go round for ever.
  An outage of all nodes for 10 s used up every offer.
- **Fix.** A coordinator may offer it again once the job runs there with no trouble, and a machine that was down has answered. Waiting for all of them would not do among 800 machines, of which some are always down.
- **Second cause** (`--brief`). A task's trouble counted from its first failure until it succeeded. After a healthy retry of 120 s, the next fault refused the job at once.
  Now it is forgotten after 15 s with no new trouble, up to five times, so a task that always fails late is tried five times more. `tests/coordinator/test_passing_trouble.py` shows it.
- **Test.** `test_a_job_is_offered_once_in_each_outage` in `tests/cluster/test_standstills.py`.
- **Cost.** None.
- **Tried.** At first any machine's return renewed every offer. A model testing that (`restarts-keep-stuck-job-alive`) kept a job that could run nowhere alive
  for 420 s, by restarting another node every 80 s. The test has that case too.

# A coordinator back from a long cut refused jobs that others were running

- **Found by** a model testing faults (`old-driver-refuses`).
- **Showed** as 38 of 39 running jobs refused.
- **Cause.** Ending a job compared only that it was running.
- **Fix.** A refusal for something out of reach also compares that this coordinator is the job's driver.
- **Test.** `tests/cluster/test_standstills.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

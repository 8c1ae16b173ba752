# After a cut had ended, jobs stood still for about as long again

- **Found by** a model testing faults (`line-stalls-after-cut`).
- **Showed** as a job of 51 s after a cut of 60 s.
- **Cause.** A line whose last message needed no answer survived the cut, and new tasks waited behind TCP's backed-off retransmission.
- **Fix.** Lines have `TCP_USER_TIMEOUT`, so bytes that are not taken for 6 s break them.
- **Test.** `tests/cluster/test_standstills.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

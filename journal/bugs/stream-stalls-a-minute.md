# A download waited 60 s for a paused coordinator

- **Found by** a model testing faults (`stream-stalls-a-minute`).
- **Showed** as `read_rows` taking 61 s.
- **Cause.** Nothing pinged once the headers had come.
- **Fix.** A thread pings while the stream stands still, and breaks it off if that fails, so it resumes elsewhere. Each failure without a new row
  allows one more missed ping.
- **Test.** `tests/cluster/test_standstills.py`.
- **Cost.** A thread for each download.
- **Tried.** Nothing that failed.

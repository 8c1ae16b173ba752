# One coordinator cut off from etcd hung a third of all submits

- **Found by** a model testing under faults (`token-queue-hang`).
- **Showed** as no answer in 100 s. The longest wait is now 2 s.
- **Cause.** Requests queued on a lock that was held across a call to etcd, and each tried for its own 10 s. `/ping` answered, so the client asked no
  other coordinator.
- **Fix.** `catalog/turns.py`: all who wait fail with the holder. It guards the tokens, submits, mirrors, quotas and the check of copies. `/ping`
  answers 503 after 2 s without the catalog, and the client then turns away. A coordinator that has been without it for 10 s stops renewing its lease.
- **Test.** `tests/catalog/test_queues.py`.
- **Cost.** None.
- **Tried.** Nothing that failed. Failing every call at once while etcd is away was rejected: each loop would log several times a second.
- **Later.** Since such a coordinator fails its pings, `status` gave up before its answer, and did not name the catalog. It now waits; `test_launcher.py` shows it.

# A coordinator that was short of descriptors answered its first filter with a 500

- **Found by** a model checking recorded histories (`no-descriptors-first-filter-500`).
- **Showed** as "internal error: Too many open files", which no client retries.
- **Cause.** The filters' parser is imported on first use. A handler's `OSError` became a 500, and a driver's ended its job.
- **Fix.** A shortage of descriptors or memory is a 503 from any handler, and a job waits it out like any obstacle.
- **Test.** `tests/net/test_shortages.py`, and the first test of `tests/cluster/test_standstills.py`.
- **Cost.** None.
- **Tried.** Importing the parser at the start would have mended one place of many, and was not built.

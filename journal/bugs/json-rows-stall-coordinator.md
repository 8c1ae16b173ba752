# Rows or a result as JSON stopped a coordinator for all teams

- **Found by** a model testing the guards (`json-rows-stall-coordinator`, `json-result-stalls-coordinator`).
- **Showed** as inserts that waited 11 s, and 7 GB for eight results at once.
- **Cause.** Millions of values became Python's floats in one call, which holds the GIL, and results were under no allowance.
- **Fix.** JSON is made 128 KiB of rows at a time, on one thread, and streamed. Results, reports and assignments count with the exports.
- **Test.** `tests/operations/test_unfolding.py`.
- **Cost.** A result as JSON has no `Content-Length`.
- **Tried.** Nothing that failed.

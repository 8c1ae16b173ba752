# A JSON batch with an `id` of its own named other rows

- **Found by** a model testing the fixes to files (`json-batch-id-names-other-rows`). The fix of json-batch-loses-values caused it.
- **Showed** as `delete` removing row 7 for `{"id": 7, "ids": [1, 2, 3]}`.
- **Cause.** An object with an ID of its own was always a row, unless it had several vectors.
- **Fix.** As a list of IDs it can mean either, and is refused. With a vector for each of its `ids` it is a batch, even of one row.
- **Test.** `tests/readers/test_look_alikes.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

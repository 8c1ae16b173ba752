# A missing vector shifted every later row number

- **Found by** a model checking public reports of other tools' bugs (`jsonl-bad-array-shifts-rows`, `csv-missing-vector-shifts-rows`).
- **Showed** as picks that named other rows.
- **Cause.** `[]` and `,,,` were dropped before rows were numbered, and `[null, ...]` became a row for each value.
- **Fix.** Each is one bad row. In CSV that holds where places matter: numbered rows, also across files, and rows paired with metadata. `[]` is still
  no row among lines that are batches.
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** CSV without IDs that has spacer rows is refused.

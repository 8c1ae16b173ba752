# Exports of documents exhausted a coordinator

- **Found by** a model testing the guards (`text-escapes-export-allowance`).
- **Showed** as 6 GB with no 429.
- **Cause.** Each text was taken for 64 bytes.
- **Fix.** An export counts as twice its largest partition's files.
- **Test.** `tests/operations/test_unfolding.py`.
- **Cost.** One more read of the catalog.
- **Tried.** Nothing that failed.

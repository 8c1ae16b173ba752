# Only the first of several Arrow streams in a body was stored

- **Found by** a model testing the clients (`arrow-body-drops-second-stream`).
- **Showed** as 200 for 100 of 1,000 rows.
- **Cause.** Nothing checked that the body was used up.
- **Fix.** Bytes after the stream's end get 400.
- **Test.** `tests/rows/test_gate.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

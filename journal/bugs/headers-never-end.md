# A connection that never finished its first headers was held for ever

- **Found by** reading the code (a lead with no script).
- **Showed** in a test.
- **Cause.** aiohttp's time limits begin after the first request.
- **Fix.** Such a connection is closed after one to two minutes.
- **Test.** `tests/net/test_silent_connections.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.

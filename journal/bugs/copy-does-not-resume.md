# A copy could not be resumed after a write to its source

- **Found by** a model testing the clients (`copy-does-not-resume`).
- **Showed** as "exists already", for good.
- **Cause.** Each run took a fresh snapshot.
- **Fix.** A run goes on with the snapshot that the unfinished copy names. A copy that is killed between its first two requests still leaves an empty
  collection to drop: nothing tells it from another's.
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** None that was noticed.

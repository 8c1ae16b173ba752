# A large insert failed in a thread that outlived the main one

- **Found by** a model testing the clients (`insert-in-unjoined-thread`).
- **Showed** as a `RuntimeError`.
- **Cause.** Python's pools take no work once the main thread has ended.
- **Fix.** Inserts, imports, exports and jobs in process use `pool.py`, which is made of plain threads.
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** None that was noticed.

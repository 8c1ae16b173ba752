# A late request for a transfer undid later corrections, deletes and a purge

- **Found by** a tester (a model).
- **Showed** as old rows written over corrections, and a purged row back. The request had been held up, and its sender had given up and run the import again.
- **Cause.** A transfer with no turn of its own took one when its request arrived, and nothing compared that with what its sender had seen.
- **Fix.** Its turn is a write of every ID, with the sender's revision. It gets 412 if anything has been written since, and keeps its place in line if the sender asks anew. For a name with no collection, the reserved turns are compared.
- **Beside it.** Each hedged copy of the request took a turn, and a transfer that was cancelled early kept its turn for a day. Now the copies share one, which ends with the transfer. A transfer that had joined another import, and then lost its driver, could fail as abandoned. It now accepts that import's end, which has no test.
- **Tests.** In `tests/transfers/test_late_starts.py`, `test_a_late_transfer_undoes_nothing` and the three after it, and `test_a_transfer_that_ends_before_it_has_begun_gives_its_turn_back`.
- **Cost.** On a busy collection the request is sent twice, and writes wait for that round trip. No message has changed, so the clients of 0.7.0 get the fix too.

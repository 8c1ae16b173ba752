# A block too large for the nodes stopped every run, unless it came first

- **Found by** a tester of imports (a model).
- **Showed** as a half-imported file that held off snapshots.
- **Cause.** A client could not resume the nodes' import, so it took over only if they had written nothing.
- **Fix.** It cuts the parts as they did, and goes on. It still does not if the location has been revoked.
- **Test.** `tests/transfers/test_reruns.py`: `test_a_client_goes_on_from_a_block_that_is_too_large_for_the_nodes`.
- **Cost.** The client then sends parts of up to 128 MiB.

# Clients failed on an old coordinator that had been shut out

- **Found by** a model testing the guards on upgrades (`restarted-old-coordinator-fails-inserts`), before any release had them.
- **Showed** as 4 of 12 inserts that raised "this release reads up to 3", beside two good coordinators.
- **Cause.** The last coordinator of 0.3.0 was stopped, so the upgrade ended, and it came back unchanged. Its refusal is a 500, which the client took as final.
- **Fix.** The client takes that refusal as `Unavailable`, and asks another coordinator. Clients of 0.3.0 still fail on it, with the cause named.
- **Test.** `test_passes_over_a_coordinator_that_is_too_old_for_the_catalog` in `tests/client/test_transport.py`.
- **Cost.** A client that knows only old coordinators waits out its patience before it names the cause.

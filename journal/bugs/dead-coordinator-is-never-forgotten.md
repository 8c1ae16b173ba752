# A dead coordinator kept `status` unhealthy for good

- **Found by** a model reading the manual.
- **Showed** until a person ran `nodes remove`, though the same machine's nodes were removed after an hour.
- **Cause.** Only nodes had a time limit.
- **Fix.** The steward forgets a coordinator that has been silent for `--remove-after`, unless an upgrade is unfinished. One that comes back announces itself again.
- **Test.** tests/operations/test_removing_dead.py: `test_a_dead_coordinator_is_forgotten_in_its_time_and_may_come_back`.
- **Cost.** A new steward starts the wait anew. A cluster that is left with one coordinator only has a note of that.

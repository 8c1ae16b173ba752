# An old coordinator that was shut out sits on downloads

- **Found by** a model testing the guards on upgrades (`shut-out-coordinator-hangs-clients`).
- **Showed** as 4 of 9 downloads of assignments that took 120 s, and imports with `--id-from-path` that were refused. Every answer was right.
- **Cause.** These calls read no record of format 4, so a coordinator of 0.3.0 takes them, and waits for nodes of its algorithm. It answers pings meanwhile.
  A client that has had [its refusal](restarted-old-coordinator-fails-inserts.md) shuns it for only 10 s, and a new client has had none.
- **Open.** No fix was tried. `status` names the coordinator.
- **Test.** `test_a_coordinator_that_is_too_old_gets_no_work_that_it_would_sit_on` in `tests/client/test_transport.py`, expected to fail.

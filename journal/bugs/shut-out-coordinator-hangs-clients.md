# An old coordinator that was shut out sat on downloads

- **Found by** a model testing the guards on upgrades (`shut-out-coordinator-hangs-clients`).
- **Showed** as 4 of 9 downloads of assignments that took 120 s, and imports with `--id-from-path` that were refused. Every answer was right.
- **Cause.** These calls read no record of format 4, so a coordinator of 0.3.0 takes them, and waits for nodes of its algorithm. It answers pings meanwhile.
  A client that has had [its refusal](restarted-old-coordinator-fails-inserts.md) shuns it for only 10 s, and a new client has had none.
- **Fix.** The reply to a ping now has a header that 0.3.0 does not send. If a coordinator without it keeps a GET waiting for half a second, or refuses a field as unknown,
  and another has the header, the client asks another too. The script's 90 calls then all succeeded within 12 s, the imports among them.
- **Tried.** Remembering a coordinator's refusal was considered, but would not help a new client.
- **Test.** The two tests with `old_and_new` in `tests/client/test_transport.py`. They replace one that was expected to fail, and that asked for such a memory.
- **Cost.** A client that is upgraded before the last coordinator may have a slow read done twice. Clients of 0.3.0 and plain HTTP still wait at such a coordinator, which `status` names.

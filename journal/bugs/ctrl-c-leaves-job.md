# Ctrl-C during a submit left the job running

- **Found by** a model testing the clients (`ctrl-c-leaves-job`).
- **Showed** as a job whose ID was never shown.
- **Cause.** Only the wait was guarded.
- **Fix.** An interrupted submit is sent again under its ID, for up to 10 s, and then cancelled. The message names the job.
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** Ctrl-C can take that long; a second one ends it.

# An export exited 0 over short files

- **Found by** a model testing the clients (`export-twice-at-once`).
- **Showed** when it was started again while the first run was paused.
- **Cause.** Both runs used the same names for their drafts, and nothing locked the folder.
- **Fix.** The folder is locked for the run. Each draft has a random name, so where a shared disk has no lock the displaced run fails.
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** A paused export must be stopped before it is run again.

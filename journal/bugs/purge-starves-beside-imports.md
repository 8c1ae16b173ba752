# A purge starved while imports kept starting

- **Found by** testers of the write path (models), under load.
- **Showed** as a purge that got 412 five times in 96 s, or ended as unavailable.
- **Cause.** Each start of an import outdated the purge's check, which was then repeated without joining the write leader's line. A turn that it did get lasted 2 s, whatever the check took.
- **Fix.** A purge whose check is outdated waits for its turn, in which no import starts. The turn lasts twice as long as its check took, and 2 s more.
- **Test.** `tests/data/test_purge_starts.py`: `test_a_slow_purge_lands_while_imports_keep_starting`.
- **Cost.** Imports wait to start for that long, also if the purge's client has gone.

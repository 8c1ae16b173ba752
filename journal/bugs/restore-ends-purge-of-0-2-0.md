# A restore with no roll ended a purge of 0.2.0 unasked

- **Found by** a model reading the purges, for the list of known bugs.
- **Showed** as exit 0, with a line of advice, from the restore of the golden backup of format 2, whose purge is unfinished.
- **Cause.** Only the roll names the purges' lists, and there is none until the upgrade from 0.2.0 is finished.
- **Fix.** With no roll, a restore looks through the blobs for such a list, and refuses without `--skip-lost`. It cannot carry the purge on: the list names neither its collection nor its place among the writes.
- **Test.** `tests/golden/test_stored_kept.py`, the second.
- **Cost.** That restore reads every blob that its backup does not name.

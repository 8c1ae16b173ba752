# An import that was run again failed with "has no unfinished import"

- **Found by** the fault workload in CI (seed 101), on a busy machine, by the user who gives up after 0.3 s.
- **Cause**, from reading, as CI keeps no history. The first run gave up while its `finish` was still sealing. The second run's `begin` read the import's record, then the `finish` landed and deleted
  the receipts of its parts, and then `begin` read those. So it answered "resume this import, which has no part yet", and the first part that was sent found no import.
  It is the only path by which a part is sent after all have landed. No row was lost. `finish` read in the same two steps, and could have reported lost rows of an import that another copy had just finished.
- **Fix.** Both read the record again after the receipts. If it is gone, `begin` starts a new import, as it would have a moment later, and `finish` answers with the finished one.
- **Test.** `tests/data/test_import_races.py` lets the `finish` land between the two reads.
